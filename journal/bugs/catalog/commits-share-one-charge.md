# Two commits were listed as one charge

Found by the test `writer_that_is_killed_at_any_step_is_resumed_and_pays_once`, which failed once on a fast machine.

- **Symptom.** The catalog listed one charge for two commits.
- **Cause, read from the code.** Charges are grouped by the time of their commit's last change, and two changes can have the same millisecond.
- **Fix.** A commit's charges get a time that no other commit in the head has.
- **Test.** `commits_of_changes_with_one_time_have_separate_charges`.
- **Cost.** None.
