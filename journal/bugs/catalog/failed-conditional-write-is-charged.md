# The loser of a conditional write is charged

Found by a model's comparison of the documents.

- **Symptom.** An upload whose `replaces` or S3 condition failed was paid for, and its file had no path.
- **Cause.** The gateway evaluated the condition before the transfer, and the guard only after the payment. So every change during the transfer, however long, cost the file's price.
- **Fix.** The gateway reads the name again after the transfer, and refuses the upload if the file that it then has fails the condition.
- **Test.** `check_condition_that_fails_during_the_transfer_costs_nothing`.
- **Cost.** One more read of the catalog for each conditional upload. In an outage it adds up to 4 s.

A change that the gateway learns of after it has accepted the upload still costs the price. This is open:
the [ledger cannot cancel a deal](../uploads-and-reads/changed-file-is-charged.md).

That file has no path, so `renew --stop BUCKET` does not cover it. This is open too. Two small changes were rejected without being written.
A version under the intended path would appear in `ls --versions` and `--as-of`, although the write failed. Not renewing files without a path would let
files with a receipt expire, such as that of an interrupted `PutObject`. A fix needs a new kind of catalog record.

Expected failures: `conditional_write_that_loses_a_race_costs_nothing`, `stopped_path_covers_the_file_of_a_failed_conditional_write`.

Since [the catalog is a replay of its log](../../decisions/catalog-as-log-replay.md), a rejected write is a version of its path that was never current, so `renew --stop PATH` covers it. The charge remains.

A deletion during the transfer was charged too, because the second read gave the same result for a missing name and for an unreadable catalog.
It now tells them apart: `check_deletion_during_a_conditional_transfer_costs_nothing`.
