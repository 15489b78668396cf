# A receipt that was fetched again named another block

Model testers of storage and of the operator's tools truncated a holder's volume log, or restored an old backup. Up to 45 of
100 exported receipts then had a later block and other seals.

The indexer went on storing new proofs, and only a missing last proof counted as a gap. The holder served the next later one.
The indexer now knows each volume's saved length before an outcome. If the stored proofs end below it, or it skipped blocks,
it logs the gap first. The holder serves and shares no proof from a gap until peers or retained blocks have filled it.

A count of outcomes on the ledger would also do, but only for volumes of a new protocol version. Refusing to store the later
proof would leave a volume without any new receipts if the gap is permanent. The cost is a new log record. Gaps that an earlier
release left in a log are not detected.

Tests: `holder_that_missed_a_block_serves_no_later_proof_instead`, `proofs_that_a_damaged_log_lost_become_a_gap_that_survives_a_restart`.
