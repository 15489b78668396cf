# Later uploads took the room for a large file's repair

A model tester of storage stored a file of 16 volumes on operators with room for 40, filled the network with small files, and killed one holder.
The file stayed at two copies.

- **Cause.** The ledger looked for an operator with room only when it admitted the file. Later volumes filled every operator to 87.5%.
- **Fix.** From version 4, the four non-holders with the most room get no new volume that would leave them less than the largest volume, beside their ordinary reserve.
- **Test.** `later_uploads_leave_the_room_for_the_repair_of_a_large_file` in `zinvault-ledger`.
- **Cost.** A full network refuses uploads up to 68 GiB of capacity earlier.
- **Limit.** The room serves four such repairs at a time, and shards and other repairs may take from it.
