# A `put` of unchanged content lost to a killed one

Found by a model tester of the command-line client.

- **Symptom.** A `put` of a directory is killed. From another `data_dir`, `put` confirms the old content. The next commit from the first `data_dir` then replaced it.
- **Cause.** Neither command left a record on the network, so the killed change's guard held.
- **Fix.** A writer saves an intent in the log before its outbox gets a replacement, and no write is skipped under an open intent. A replacement whose intent is not saved gets no guard, so its adopter lists it as an earlier version only.
- **Rejected.** A record for every unchanged file ends the promise that a repeated `put` is free. Listing every killed change as an earlier version ends the promise that the next commit publishes it.
- **Tests.** `killed_put_does_not_replace_a_later_put_of_the_unchanged_content`, `repeated_put_is_free_unless_an_open_intent_covers_its_path`, `killed_put_whose_intent_was_not_saved_replaces_nothing`.
- **Cost.** About 1,700 credits and the time of one upload for each directory in which a commit replaces content. After a kill, another machine pays once more for that directory's names. Before protocol version 3 there is no log, and so no intent. A [confirmation](skipped-put-loses-to-spooled-upload.md) covers that case.
