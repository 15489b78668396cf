# `put` of unchanged bytes erased an object's metadata

Found by a model tester of the client.

- **Symptom.** After an S3 upload, `restore` and `put` of the restored directory, the object had lost its content type, its metadata and its MD5 ETag.
- **Cause.** `put` lists an upload's path again with its own origin, and built all attributes anew.
- **Fix.** If the path has the same bytes, only the origin and the chosen name change.
- **What stays open.** That first `put` still gives the path a new time. It cannot skip the path, because confirmations do not cover uploads, so an earlier spooled write could replace it. No fix was tried.
- **Tests.** `local_file_keeps_the_metadata_only_of_an_object_with_its_bytes`. `local_file_keeps_the_time_of_an_object_with_its_bytes` is expected to fail.
- **Cost.** The new record has the metadata's bytes too.

Since [the catalog is a replay of its log](../../decisions/catalog-as-log-replay.md), `put` repeats the object's record with its old time and the new origin, so the time stays.
