# Concurrent puts of one name hid files

Found by a model tester of the command-line client.

- **Symptom.** Two overlapping `put` commands for different directories took the same name.
- **Cause.** The name was chosen once, from the view at the start.
- **Fix.** Every attempt to commit checks the name again, and the first entry of a single file has a guard. The loser lists its files under a new name.
- **Test.** `concurrent_puts_of_one_name_hide_no_file`, `commit_that_would_hide_another_local_path_lists_none_of_its_names`.
- **Cost.** The loser pays for another commit or entry.
