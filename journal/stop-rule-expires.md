# `renew --stop` rules and their paths expired

Found by a model tester of the command-line client.

- **Symptom.** After a term, files below a stopped path were renewed and charged, or reported as lost.
- **Cause.** Only a renewal with new deals copied the rules. A rule finds its files by their versions, which expired with the files.
- **Fix.** The catalog file with a rule is renewed while a file outlives it, and `--stop` copies the versions below its path.
- **Test.** The model test in `catalog/tests/model.rs`, and `stopped_path_keeps_its_files_after_their_expiry`.
- **Cost.** `--stop` pays for a copy of those versions.
