# `restore` failed for a path that had no receipt yet

A lead of a model tester of the client.

- **Symptom.** Just after a `put` was killed, `ls` showed its path, and `restore` failed with "recorded but not saved yet".
- **Cause.** An entry is in the log once the block that saves it is final. Its receipt needs k more blocks. Any upload in progress has the same window.
- **Fix.** `restore` waits for the receipt of a pending deal, for up to three time units for each of the k blocks.
- **Test.** `restore_waits_for_the_receipt_of_a_listed_file`.
- **Cost.** During a stall, `restore` reports such a file only after that time.
