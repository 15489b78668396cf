# An abandoned write could replace a later one after a stall

Found by a model's reading of the code.

- **Symptom.** After a stall of over 60 time units, a later write did not supersede it.
- **Cause.** It was remembered for that much wall time, but its deal expires only as blocks pass.
- **Fix.** Only time with blocks counts.
- **Test.** `abandoned_write_is_superseded_after_a_long_stall`.
- **Cost.** None.
