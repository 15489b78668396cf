# `statement` dated a key rotation's charge 1970

Found by a model tester of the command-line client.

- **Symptom.** The `catalog` line of a `key rotate` had the time zero. A commit that only absorbed old log entries had their time, which can be years earlier.
- **Cause.** A commit's charge took the time of its newest record.
- **Fix.** A commit without changes of its own is charged at the start of the current UTC day, or just after the previous charge if that is later. The exact time would give each racing or repeated attempt another head, and each head is paid for.
- **Test.** `commit_without_changes_is_charged_on_the_current_day`.
- **Cost.** None. Only the date of such a line is exact, and stored lines keep their time.
