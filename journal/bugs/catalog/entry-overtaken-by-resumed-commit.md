# A resumed commit replaced an entry that was saved just before it

Found by a model's review of the design.

- **Symptom.** The change of a killed `put` won against a write that was saved between the commit's last check and its block.
- **Cause.** The ledger compared a commit's nonce, and not the end of the log.
- **First fix.** The resuming process repeated each overtaken entry after its commit. Readers got the older version until then, and for good after a second kill.
- **Fix.** The first attempt is a `CommitWholeLog`, which applies only to an unchanged log and reuses a head that is paid for. If the log has changed, the writer saves an empty entry and gives the adopted changes no later time than that entry's. Every later entry then wins, so a busy account cannot starve the commit.
- **Rejected.** Placing the whole commit at its base position would fail conditional writes that had been confirmed meanwhile.
- **Tests.** `entry_before_a_resumed_commit_stays_current_after_a_second_kill`, `commit_of_the_whole_log_applies_only_without_a_later_entry`.
- **Cost.** A record of protocol version 4. In a busy account, and always under version 3, a resumed commit pays for one entry and may pay for a second head.
