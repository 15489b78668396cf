# A head that was not found counted as expired

Found by a model's reading of the code.

- **Symptom.** A listing lacked all committed paths, and exited 0.
- **Cause.** Any "not found" was an expiry.
- **Fix.** Within half a term of its commit, a missing head makes the view incomplete.
- **Test.** `head_that_is_not_found_early_in_its_term_makes_the_view_incomplete`.
- **Cost.** None.
