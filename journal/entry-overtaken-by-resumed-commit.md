# A resumed commit replaced an entry that was saved just before it

Found by a model's review of the design.

- **Symptom.** The change of a killed `put` won against a write that was saved between the commit's last check and its block.
- **Cause.** The ledger compares a commit's nonce, and not the end of the log.
- **Fix.** The resuming process reads the log after its commit, and repeats each overtaken entry with a guard. Comparing the log's end on the ledger would starve the commits of a busy account. Keeping the killed writer's times depends on its clock, and pays for a second head.
- **Test.** `entry_that_is_saved_just_before_a_resumed_commit_is_recorded_stays_current`.
- **Cost.** One entry for each such path. Until it is saved, readers get the older version, and a second kill in that time leaves it current: `overtaken_entry_is_restored_after_a_second_kill` is expected to fail.
