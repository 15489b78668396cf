# A pending deposit was reported as refused

Found by model testers of the operator's tools.

- **Symptom.** A second `deposit submit` said "is refused".
- **Cause.** Nodes refuse a sequence number that a block at the tip has used.
- **Fix.** It waits until the tip is final.
- **Test.** `commands_that_overlap_a_pause_of_finality_all_take_effect`.
- **Cost.** A refused deposit takes about one more block.
