# A clock error deletes files early

Found by a model tester of the consensus fixes.

- **Symptom.** Nodes started a day ahead, finalized one block and were corrected. A file with a term of 120 s was gone 38 s early.
- **Cause.** Timestamps [stay ahead](clock-excursion-halts-chain.md) after the correction, and the expiry time followed them at twice the ledger time, which is 1.5 times the true time.
- **Fix.** In version 4 the factor is 5/4, or 15/16 of the true time. A block whose timestamp jumps by over `deadline_ms` does not advance the expiry time. A factor of 4/3 would never return what was gained while the clocks were wrong.
- **Test.** `expiry_time_never_passes_the_true_time_after_the_clocks_are_corrected`.
- **Cost.** After a stall, removal and pay are late by up to the stall, and take four times as long to catch up.

## Clocks that stay ahead

The expiry time still gained a quarter of the time for which a quorum's clocks stayed ahead. The ledger cannot tell such clocks from the end of a stall, and a
factor of 1 would delay every later removal by the sum of all stalls.

Each volume now also has `min_removal_ms`, the end of its term in ledger time. A step of the clocks adds at most 30 s to ledger time, so the field includes that margin.
The upgrade to version 4 sets it for existing volumes. Keeping replicas by each holder's monotonic clock was rejected: that clock ends at a restart, and readers
find holders through the ledger.

The test is `volume_stays_for_its_term_while_the_clocks_stay_ahead`. The cost: 9 bytes in each volume, and unpaid storage for 30 s and for the stalls of its term.
On an idle chain, that includes the part of each block interval beyond 30 s.

Each further forward step of a quorum's clocks within one term can still gain 30 s, and clocks that run fast gain their drift. Such blocks equal those of an idle chain
with right clocks, so no rule can tell them apart. `volume_stays_for_its_term_after_repeated_clock_steps` is expected to fail.

## Notice periods

A lead said that the notice of a parameter change uses the raw timestamp. It uses ledger time, as `false_timestamp_does_not_end_the_notice_of_a_parameter_change` shows.
The notice of a protocol upgrade did use it, and now uses the expiry time. Before version 4 the two are equal, and the state has nothing that shows an earlier step, so
`false_timestamp_does_not_end_the_notice_of_an_upgrade_from_version_3` is expected to fail. Five sixths of the weight must still be ready.
