# A renewed file's history lacked its expired terms

A model tester of the command-line client found it; see [incomplete histories](incomplete-history.md).

- **Cause.** Keepers deleted a volume's events when it left the state, and the client asked only for volumes in the state.
- **Fix.** Keepers retain them. The client asks the three sealers in the first receipt, and the configured nodes.
- **Test.** `first_receipt_and_paths_outlive_the_first_term`.
- **Cost.** An operator's histories keep growing by 0.6 GB a year (calculated).

## Later terms, and completeness

The catalog kept only the first receipt, so nothing named the volumes of later expired terms. The ledger also dropped an expired volume's count of events.

- **Fix.** `renew` keeps the receipt of each earlier term in the catalog. In version 4, the block that removes a volume records its final
  count as a last event, which keepers store. If the sealers' events fall short of it, the client asks the other operators.
- **Tests.** `history_of_a_renewed_file_is_complete` (three terms), `last_outcome_of_a_removed_volume_counts_all_its_events`.
- **Cost.** From a file's second renewal on, each adds one more receipt to its catalog records.
- **Limits.** A term stays in `omissions` if the reader lacks the account's catalog, if no `renew` of this release ran during that term, if it
  ended before version 4, or if all its keepers have left. Nobody is paid to replace them.
