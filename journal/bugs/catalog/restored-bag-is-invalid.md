# A valid bag was restored as an invalid one

Found by a model tester of `put --bagit`.

- **Symptom.** A payload file was removed from a stored bag, and the bag was stored again. `restore` gave the removed file too, which no manifest listed.
- **Cause.** `put` deletes no name of a missing local file.
- **Fix.** `--bagit` refuses a bag that lacks a current file of its name, before any charge, and names `--as`.
- **Rejected.** Deleting those names: no other `put` deletes a path merely because it is missing.
- **Test.** `only_a_valid_bag_is_stored_and_it_is_restored_unchanged`.
