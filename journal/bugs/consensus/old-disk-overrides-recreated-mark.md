# An old backup overrode a signing mark that was created later

Found by a model tester of the core.

- **Symptom.** Two of four nodes lost disk and mark, recovered, and later restored a backup from before that. They reported `synced` below their marks, and a saved file "was never stored".
- **Cause.** The mark with the higher sequence wins, and a new mark counted from zero.
- **Fix.** A new mark counts from the time in ms. That fails only if the clock was far ahead at an earlier loss, or is far behind at this one.
- **Test.** `backup_from_before_the_loss_of_a_mark_does_not_override_the_new_mark`.
- **Cost.** None. A mark that was recreated before this fix keeps its low sequence.
