# A subdirectory's own `put` moved its tree to `NAME~2`

Found by a model tester of the command-line client.

- **Symptom.** After `put docs/new --as docs/new`, `put docs` and an edit below `new`, `put docs` used `docs~2`.
- **Cause.** Since `equal-file-transfers-origin.md`, the files keep the subdirectory's origin, which counts as another directory.
- **Fix.** A tree takes over the equal files whose origin is one of its own subdirectories or files.
- **Test.** `tree_takes_over_the_files_of_its_own_subdirectory`.
- **Cost.** None.
