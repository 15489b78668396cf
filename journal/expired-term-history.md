# A renewed file's history lacked its expired terms

A model tester of the command-line client found it; see [incomplete histories](incomplete-history.md).

- **Cause.** Keepers deleted a volume's events when it left the state, and the client asked only for volumes in the state.
- **Fix.** Keepers retain them. The client asks the three sealers in the first receipt, and the configured nodes.
- **Test.** `first_receipt_and_paths_outlive_the_first_term`.
- **Cost.** An operator's histories keep growing by 0.6 GB a year (calculated).

## Still open

The catalog keeps only the first receipt, so nothing names the volumes of later terms that have expired. The ledger also drops an
expired volume's count of events, and nobody replaces its keepers. The history lists these terms in `omissions`. A fix needs a
catalog record for each term, and was not built. Test: `history_of_a_renewed_file_is_complete`.
