# A failed `put` undid another write, or deleted a directory

Found by a model tester of the command-line client.

- **Symptom.** A file changed while it was being stored. The `put` then restored a version older than another writer's, or left the directory of that name deleted.
- **Cause.** The reversal used the view from the start of the command, and did not undo deletions.
- **Fix.** The guard makes that view exact, and only an applied write is reverted. A write with deletions goes into a commit, after the file's last check.
- **Test.** `only_a_successful_put_replaces_a_concurrent_write`, `failed_put_keeps_the_directory_or_the_file_of_its_name`.
- **Cost.** A commit for a file that replaces a directory.
