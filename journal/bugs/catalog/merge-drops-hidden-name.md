# A merge made a replaced version current again

Found by a model tester of the catalog. It is a regression of [hiding expired names](expired-run-uncovers-old-version.md).

- **Symptom.** A path got its first content back, which then expired. After unrelated commits, `get` returned the version in between.
- **Cause.** A merge read its inputs like any reader, and so dropped the hidden record. An older record in another run then won.
- **Fix.** A merge keeps such records. Readers still skip them.
- **Test.** `merge_keeps_the_hidden_name_that_replaced_a_live_version`.
