# A metadata update discarded a confirmed PutObject

A model tester of S3 copied a key onto itself while a PutObject to it was pending. The copy read the old content, superseded the
PutObject and wrote that content back. It now waits for the gateway's earlier writes to the key, and is guarded: if another
writer changes the key first, it reads its source again.

Tests: `check_metadata_update_keeps_the_content_of_a_pending_put`.
Cost: such a copy waits for a slow upload to its key.
