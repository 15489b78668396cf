# A `put` of unchanged content can lose to a killed one

Found by a model tester of the command-line client.

- **Symptom.** A `put` of a directory is killed. From another `data_dir`, `put` confirms the old content. The next commit from the first `data_dir` then replaces it.
- **Cause.** A write that changes nothing leaves no record, so the killed change's guard holds.
- **Fix.** Open. It is fixed for a killed `put` of single files, whose pending entry the ledger shows, and within one `data_dir`. A record for every unchanged file would end the promise that a repeated `put` is free. Publishing a killed change only as an earlier version would end the promise that the next commit publishes it.
- **Test.** `killed_put_does_not_replace_a_later_put_of_the_unchanged_content`, which is expected to fail.
- **Cost.** None.
