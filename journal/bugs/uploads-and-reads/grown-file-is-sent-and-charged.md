# `put` sent and paid for a file that had already grown

Found by a model that looked for a fix of the [charge for a changed file](changed-file-is-charged.md).

- **Symptom.** A file grew while it waited for its turn, or during its transfer. `put` paid for the first bytes, and then reported a failure.
- **Cause.** The transfer checked only the hash of those bytes, which an append keeps. `put` compared the file's size and time after the receipt.
- **Fix.** Every read for a transfer compares them too, so the last bytes of a changed file are not sent.
- **Test.** `put_of_a_file_that_grows_before_it_is_sent_costs_nothing`.
- **Cost.** One `stat` for each read. The library's `Content` has the new variant `VersionedFile`.
