# A PutObject could not supersede a pending DeleteObjects

Found by a model's reading of the code.

- **Symptom.** The earlier deletion could remove the later object.
- **Cause.** Only a write of one path can be superseded.
- **Fix.** The write waits for the deletion.
- **Test.** `write_follows_a_pending_deletion_of_several_paths`.
- **Cost.** That wait.
