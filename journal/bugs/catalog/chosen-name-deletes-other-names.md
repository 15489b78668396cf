# `put FILE --as DIRECTORY/` deleted the names below that directory

Found by a model tester of the command-line client.

- **Symptom.** One local file was stored as `cases/17/complaint.pdf`, as `cases/17/answer.pdf` and then as `cases/17/`. The last command exited 0 and deleted the first two names.
- **Cause.** `put` deletes the names of its own local path that a new file contradicts, as after a directory has become a file. It took names from other values of `--as` for such names, and it dropped the slash.
- **Fix.** It deletes a name only for a contradiction below the argument's name, or at that name if it is the local one. A file's `--as` must not end in a slash.
- **Limit.** It missed [names below the local name](put-deletes-chosen-name.md).
- **Test.** `chosen_name_deletes_no_other_name_of_the_same_local_file`.
- **Cost.** If an argument with another name changes between file and directory, its old names stay listed.
