# A file could not replace a large directory

Found by a model tester of the client.

- **Symptom.** `put` failed on the size limit of an entry.
- **Cause.** All deletions went into the file's entry.
- **Fix.** Such a `put` commits.
- **Test.** `file_replaces_a_directory_whose_deletions_exceed_an_entry`.
- **Cost.** The price of a commit.
