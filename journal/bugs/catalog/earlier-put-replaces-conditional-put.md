# An earlier PutObject replaced a later conditional one

A model tester of S3 sent a conditional write while a large one was pending. A guarded write superseded nothing. It now
supersedes the gateway's pending S3 uploads to its key, and those get `OperationAborted`, since no serial order lets both
succeed. It waits for other pending writes. Waiting for all was rejected: one slow client would block every conditional write.

Test: `check_earlier_put_does_not_replace_a_conditional_one`.
Cost: the overtaken upload is paid for, and is listed as an earlier version.
