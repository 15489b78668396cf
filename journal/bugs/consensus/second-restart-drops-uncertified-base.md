# A second restart dropped the uncertified base of the first

Found by a model tester who reviewed [the uncertified base](restart-drops-last-round.md).

- **Symptom.** One more operator was lost before the first restart finalized a block. The documented steps then gave a lower base, which replaced a block that the lost operators had finalized. The next start failed.
- **Cause.** A restart resets the signing mark, and with it the precommit that `/v1/status` reported.
- **Fix.** The status reports an uncertified base as a precommit of round 0 until a certificate covers it. A node refuses an entry that would drop the uncertified base of an earlier one.
- **Test.** `second_restart_keeps_the_uncertified_base_of_the_first`.
- **Cost.** Entries after an uncertified one must be in the order of their bases.
