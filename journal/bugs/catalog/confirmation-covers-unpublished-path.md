# A killed `put` of a new path wins over a later spooled upload (open)

Left by the [confirmations](skipped-put-loses-to-spooled-upload.md), and noted by the model that wrote them.

- **Symptom.** A `put` is killed before it publishes `d/new`. A gateway spools an upload to that path, and another `put` confirms `d/`. When both resume, the upload becomes an earlier version although it began later. Neither had been acknowledged as saved.
- **Cause.** The range covers the adopted path, whose time precedes the confirmation.
- **First attempt.** A range covered no content newer than its newest skipped path, in place of the catalog's clock. The test still failed, since a skipped path can be newer than the kill.
- **Second attempt.** Adoption dropped a new path that a confirmation covers. The test passed, but a resumed `put` that had already skipped the adopted path lost it to a concurrent confirmation, and still succeeded. That is worse, so it was undone.
- **Test.** `killed_put_of_a_new_path_does_not_replace_a_later_spooled_upload` is expected to fail.

Ended by [the catalog as a replay of its log](../../decisions/catalog-as-log-replay.md), which has no confirmations and publishes no killed command's changes.
