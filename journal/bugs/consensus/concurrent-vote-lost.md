# A vote that overlapped another command was lost

Found by model testers of the operator's tools.

- **Symptom.** `parameters withdraw` exited 0 without effect.
- **Cause.** Any use of its nonce counted as success.
- **Fix.** Every action must show in the final state.
- **Test.** `commands_that_overlap_a_pause_of_finality_all_take_effect`.
- **Cost.** None.
