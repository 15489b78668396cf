# A killed `restore` left partial files

Found by a model tester of the command-line client.

- **Symptom.** `.zinvault-XXXXXX` files stayed in the tree after the repeated command.
- **Cause.** Nothing removed the temporary files of a dead process.
- **Fix.** Downloads lock their temporary files, and `restore` removes the unlocked ones that the catalog does not list.
- **Test.** `only_abandoned_temporary_files_are_removed`.
- **Cost.** One listing of each restored directory.
