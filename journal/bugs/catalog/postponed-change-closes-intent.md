# A postponed change replaced a later `put` of the unchanged content

Found by a model tester of the catalog fixes, in the code.

- **Symptom.** In a unit test, a killed `put` was resumed while an entry was unreachable. Its change later replaced content that another `put` had confirmed.
- **Cause.** The commit postponed the change, but closed its intent, so the other `put` skipped its write.
- **Fix.** The closing records are postponed too.
- **Test.** `intent_of_a_postponed_change_stays_open`.
