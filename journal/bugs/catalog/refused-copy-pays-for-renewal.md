# A refused S3 copy paid for a renewal

Found by a model tester of the gateway.

- **Symptom.** A copy in the second half of its source's term got `403`, and cost 510,000 credits. The file had a new term, but its path kept the old one.
- **Cause.** Such a copy renews its source. Unlike `renew`, it did not check that the balance also covers the commit. By the code, a copy with a false condition paid too.
- **Fix.** The copy checks its condition first, and then the balance against the deal, the commit and a reserve for its own entry.
- **Test.** `refused_copy_pays_for_no_renewal`.
- **Cost.** Such a copy needs about 8,500 credits more in the balance than it spends.
