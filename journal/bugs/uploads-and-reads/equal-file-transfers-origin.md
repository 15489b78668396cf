# An equal file took over another directory's path

Found by a model tester of the command-line client.

- **Symptom.** Two directories of one name had an equal file. The second one's next version then replaced the first one's file.
- **Cause.** Equal content was no conflict, and the write gave the entry its own origin.
- **Fix.** The entry keeps its origin unless `--as` names the path.
- **Test.** `equal_file_of_another_directory_does_not_take_over_its_path`.
- **Cost.** A moved directory becomes `NAME~2` at its first changed file, unless it is stored once with `--as`.
