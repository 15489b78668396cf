# A clock error deletes files early

Found by a model tester of the consensus fixes.

- **Symptom.** Nodes started a day ahead, finalized one block and were corrected. A file with a term of 120 s was gone 38 s early.
- **Cause.** Timestamps [stay ahead](clock-excursion-halts-chain.md) after the correction, and the expiry time followed them at twice the ledger time, which is 1.5 times the true time.
- **Fix.** In version 4 the factor is 5/4, or 15/16 of the true time. A block whose timestamp jumps by over `deadline_ms` does not advance the expiry time. A factor of 4/3 would never return what was gained while the clocks were wrong.
- **Test.** `expiry_time_never_passes_the_true_time_after_the_clocks_are_corrected`.
- **Cost.** After a stall, removal and pay are late by up to the stall, and take four times as long to catch up.

## Open

While a quorum's clocks stay ahead, the expiry time gains a quarter of that duration, and loses it within four times the duration after the correction.
A jump of less than `deadline_ms` gains at most 38 s. `volume_stays_for_its_term_while_the_clocks_stay_ahead` is expected to fail.

The ledger cannot tell such clocks from the end of a stall. A factor of 1 would delay every later removal by the sum of all stalls. A deadline in ledger time
for each volume would delay it only by the stalls of its term. That needs a new field and index, and was not built.
