# `put` of a directory discarded the bytes of a lost file

Found by a model tester of storage and repair.

- **Symptom.** One bit of a file's last copy was damaged. `put` of its directory exited 0 and stored nothing, and the status said `available`.
- **Cause.** `put` read one segment for each volume, and the status read the file's last segment.
- **Fix.** `put` reads back every file that it skips. Trusting volumes with three recorded copies was rejected, because the ledger learns of damage
  only with an audit. The status reads the last four segments, and one that a salvaged copy lacks.
- **Test.** `file_of_a_directory_with_a_damaged_first_segment_does_not_count_as_stored`.
- **Cost.** A repeated or resumed `put` downloads the files that are stored already. A status downloads up to 5 MiB instead of 1 MiB.
