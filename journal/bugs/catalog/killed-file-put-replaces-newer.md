# A killed `put` of one file replaced a later version

Found by a model tester of the command-line client.

- **Symptom.** The large file of a cancelled `put` became current seconds after a later `put` had succeeded.
- **Cause.** The log has the order of saving, and nothing ordered the entries of different processes.
- **Fix.** Every entry of `put` has a guard. A running `put` repeats a write whose guard has failed, and a killed one cannot. Ordering entries by the block of their deal was rejected, since released readers would disagree. The guard covers the time of the whole state, because a guard of zero fails for a reader that has an expired record in its cache.
- **Test.** `only_a_successful_put_replaces_a_concurrent_write`, `state_guard_fails_only_after_a_later_change_of_its_path`.
- **Cost.** About 12 bytes plus the path for each entry, and one read of the log. While another entry is pending, an unchanged file gets a new entry. While the catalog is incomplete, `put` commits. The losing file is listed without a path.
