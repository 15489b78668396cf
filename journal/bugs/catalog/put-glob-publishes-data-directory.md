# `put *` published `data_dir` and the receipts

Found by a model tester of the command-line client.

- **Symptom.** Both were stored publicly when they were arguments.
- **Cause.** Only entries below an argument were checked.
- **Fix.** Arguments are checked too, and one inside `data_dir/catalog` is skipped with a warning.
- **Test.** `own_directories_are_not_stored_when_they_are_arguments`.
- **Cost.** To store receipts, give `put` another `--receipt-dir`.
