# `put FILE --as DIRECTORY/` deleted the names below that directory

Found by a model tester of the command-line client.

- **Symptom.** One local file was stored as `cases/17/complaint.pdf`, as `cases/17/answer.pdf` and then as `cases/17/`. The last command exited 0 and deleted the first two names.
- **Cause.** `put` deletes the names of its own local path that a new file contradicts, as after a directory has become a file. It took names from other values of `--as` for such names, and it dropped the slash.
- **Fix.** It deletes a name only for a contradiction below the argument's name, or at that name if it is the local one. A file's `--as` must not end in a slash.
- **Second fix.** Another tester showed that `put backup` still deleted the name of `put backup --as backup/monday`. Hashing the name into the origin would have detached existing entries from their local paths. An entry now records the length of its chosen name as an attribute, and only a `put` under the same name deletes it. A default name that contradicts such an entry gets `~2`.
- **Limit.** An entry of an earlier release has no such record, and nothing else tells it from an earlier shape. It counts as stored under the local name if its path starts with that name, and otherwise under any name. A third tester showed one effect: repeating an earlier release's `put X --as X/NAME` keeps the old shape of a path beside the new one.
- **Tests.** `chosen_name_deletes_no_other_name_of_the_same_local_file`, `new_shape_deletes_only_entries_of_the_same_root_name` and `local_name_gets_a_suffix_if_it_contradicts_a_chosen_name`.
- **Cost.** About 32 bytes for each path of `put --as`, which a gateway of an earlier release sends as an S3 header. If an argument with another name changes between file and directory, its old names stay listed.
