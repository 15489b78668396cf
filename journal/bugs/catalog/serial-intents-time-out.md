# A `put` of many changed arguments timed out

Found by a model tester of the catalog fixes.

- **Symptom.** With 250 changed directories as arguments, `put` failed after 368 s. With their parent it took 10 s.
- **Cause.** The [intents](skipped-put-loses-to-killed-put.md) were saved one after another, one for each argument.
- **Fix.** From the second root name on, an outbox saves one intent that covers every path. Concurrent intents would have cost an entry each.
- **Test.** `put_of_many_roots_waits_for_two_intents_that_cover_them_all`.
- **Cost.** While that intent is open, a `put` from another `data_dir` lists any unchanged path once more.
