# Two `operator update` commands reverted each other

Found by model testers of the operator's tools.

- **Symptom.** Each reverted the other's field.
- **Cause.** The retry sent the profile that it had read first.
- **Fix.** Each attempt reads the profile after its nonce.
- **Test.** `commands_that_overlap_a_pause_of_finality_all_take_effect`.
- **Cost.** An update takes about one more block.
