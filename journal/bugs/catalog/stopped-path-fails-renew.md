# Files below a stopped path were reported as lost

Found by a model tester of the command-line client.

- **Symptom.** `renew` failed after their term.
- **Cause.** A rule finds its files by their versions, which expired with the files.
- **Fix.** `--stop` copies the versions below its path.
- **Test.** `stopped_path_keeps_its_files_after_their_expiry`.
- **Cost.** `--stop` pays for that copy.
