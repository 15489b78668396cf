# `expiries` was silent after a killed `renew`

Found by a model tester of the command-line client.

- **Symptom.** `renew` was killed between a deal and its commit, in an account without a gateway. `expiries` then listed nothing until the catalog had expired, and the key alone could not restore the paid file.
- **Cause.** The view includes the outbox, in which the path already had its new term.
- **Fix.** A file is `partly_renewed` while a published path has the old term. The next `renew --within` commits the outbox.
- **Test.** `file_stays_due_until_its_renewal_is_published`.
- **Cost.** A second look-up of the paths of each renewed file whose old term is ending.
