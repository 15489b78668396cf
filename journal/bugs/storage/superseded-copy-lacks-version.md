# A superseded copy was missing from the versions

Found by a model's reading of the code.

- **Symptom.** A confirmed copy was not listed.
- **Cause.** A later write had superseded it while it was pending.
- **Fix.** It is kept as an earlier version.
- **Test.** `superseded_copy_stays_a_version`.
- **Cost.** None.
