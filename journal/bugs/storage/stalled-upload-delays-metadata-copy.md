# A stalled upload delays a metadata copy

Found by a model tester of the gateway.

An S3 copy onto itself waited for 60 s while an earlier `PutObject` to its key sent no body. That is the gateway's idle timeout for bodies.
Conditional copies and deletions wait in the same way.

The wait is intended, and is unchanged. It is what keeps such a copy from [discarding the upload](../catalog/metadata-copy-discards-put.md).
It affects only that key of that account at that gateway, and gives no wrong answer. The copy could instead preempt the upload, as a
conditional `PutObject` does, but a change of metadata would then abort a slow upload of new content. The manual had omitted the wait, and now states it.

Test of the wait: `check_metadata_update_keeps_the_content_of_a_pending_put`.
