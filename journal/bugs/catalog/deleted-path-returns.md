# A renewal revived a deleted path

Found by a model tester of the command-line client.

- **Symptom.** A deleted key was listed and served again.
- **Cause.** Its deletion had expired with the log, while the cache still had the equally expired name, which the renewal extended.
- **Fix.** A renewal does not extend a name that expired with an earlier term.
- **Test.** `renewal_does_not_extend_a_path_that_expired_with_an_earlier_term`.
- **Cost.** None.
