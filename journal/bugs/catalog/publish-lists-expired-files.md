# `publish` listed expired files

Found by a model tester of the command-line client.

- **Symptom.** The manifest named files that nobody could read.
- **Cause.** It copied every entry.
- **Fix.** It skips them with a warning, as `restore` does.
- **Test.** `expired_file_is_not_published`.
- **Cost.** One look-up for each entry without a running term.
