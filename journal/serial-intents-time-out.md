# A `put` of many changed arguments times out (open)

Found by a model tester of the catalog fixes.

- **Symptom.** With 250 changed directories as arguments, `put` failed after 368 s. With their parent it took 10 s.
- **Cause, read from the code.** The [intents](skipped-put-loses-to-killed-put.md) are saved one after another, one for each argument.
- **Possible fix, not built.** Save them concurrently, or save one that covers every path.
- **Test.** None.
