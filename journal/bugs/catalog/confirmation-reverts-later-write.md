# A long `put` reverted a later edit

Found by a model tester of the confirmations, which had caused it.

- **Symptom.** `put` skipped an unchanged file and went on with others. An edit of that file was stored and acknowledged meanwhile. The first `put` then wrote the old content back.
- **Cause.** A confirmation took effect at the end of its run, so it overrode every write of those hours.
- **Fix.** It has the time and the block of the run's start, and overrides only writes that began by then. `put` also writes no path back whose local file has changed.
- **Limit.** For a write that is saved during the run, the catalog has only the block of its start. One that began in the same block as the `put` counts as earlier.
- **Tests.** `write_that_begins_during_a_put_replaces_its_unchanged_content`, `put_of_unchanged_content_outlasts_earlier_uploads`.
- **Cost.** 8 bytes for each range. If a skipped path has changed, `put` reads the catalog's records of writes.
