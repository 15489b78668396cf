# After a repeated `put`, an expired catalog passed for an empty one

Found by a model tester of the catalog. It is a regression of confirmations.

- **Symptom.** `ls`, `expiries` and `renew --within` exited 0 without output, although every file had expired.
- **Cause.** The confirmation's log entry outlived the catalog, and any entry counted as a live catalog.
- **Fix.** Only entries that list a file, a name, a bucket or a renewal rule count.
- **Test.** `confirmation_does_not_hide_the_expiry_of_the_catalog`.
