# One unreadable file stopped the healing of a copy

Found by a model tester of storage and repair, in the code.

- **Symptom.** A copy stayed damaged after the first file that no source could read.
- **Cause.** Healing ended at the first error.
- **Fix.** It goes on with the next segment and outboard.
- **Test.** `file_that_no_source_can_read_keeps_no_other_file_damaged`.
- **Cost.** None.
