# A restored `data_dir` served an old version

Found by a model tester of the command-line client.

- **Symptom.** An outbox from a backup hid a later version of its path.
- **Cause.** Views included adopted records by their writer's time.
- **Fix.** Every refresh checks their guards first. See `fast-clock-killed-put-wins.md`.
- **Test.** `restored_outbox_of_a_published_change_serves_and_publishes_no_old_version`.
- **Cost.** None.
