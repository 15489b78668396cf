# `put` of a lost file stored nothing

Found by a model tester of storage and repair.

- **Symptom.** It exited 0 while the file had no copy.
- **Cause.** A valid receipt on the disk ended the work for that file.
- **Fix.** A receipt from a rejected chain had the same effect, so a deal that the catalog lacks is looked up. The file is read back first.
- **Test.** `put_of_an_unreadable_file_does_not_succeed_on_its_local_receipt`.
- **Cost.** Those reads. While a volume is unreachable, its files wait as new uploads do.
