# A repeated commit paid twice for a merged part

Found by the project's upgrade test from version 1, in 11 of 16 runs.

- **Symptom.** The account paid about 160,000 credits more than its files and its catalog cost.
- **Cause.** The activation made a commit start again. It reuses an earlier deal only if that lasts long enough, and it compared every file with
  the catalog's latest expiry. A merged part is needed only until its own records expire.
- **Fix.** Each file of a commit has the expiry of its own run.
- **Test.** `repeated_commit_pays_once_for_a_merged_part_that_outlives_its_records`.
- **Cost.** None.
