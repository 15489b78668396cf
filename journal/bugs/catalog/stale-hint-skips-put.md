# Stale nodes made `put` skip a write

Found by a model's reading of the code, and reproduced in memory.

- **Symptom.** Of the writes A, B, A, the last was confirmed and skipped.
- **Cause.** A reader accepts the state of the block before its checkpoint, and relied on two nodes to name a later change.
- **Fix.** A fresh view is at least as new as the last block that the client knows to be final. The hint comes from as many nodes as "no such file".
- **Test.** `put_is_not_skipped_because_stale_nodes_report_its_earlier_content`.
- **Cost.** Up to three more requests, and sometimes a second read of the account.
