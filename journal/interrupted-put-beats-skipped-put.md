# An interrupted `put` replaces a later one of the unchanged content (open)

Found by a model tester of the catalog fixes.

- **Symptom.** A `put` of one file was interrupted just after it sent its deal. A `put` of the path's current content then exited 0, and the first one still replaced it.
- **Cause, read from the code.** The second sees only final entries before it skips its write, and a `put` that uses the log saves no intent.
- **Possible fix, not built.** A marker in `data_dir` while an entry is in flight. It would not cover another machine.
- **Test.** None.
