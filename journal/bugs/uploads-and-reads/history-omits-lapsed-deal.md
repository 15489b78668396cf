# `history` was complete without a deal that had lapsed

Found by a model tester of the command-line client.

- **Symptom.** A file expired and was stored again. Its history had one deal and `is_complete: true`.
- **Cause.** Missing terms were inferred from sequence numbers, which start at zero again.
- **Fix.** Partial: an earlier deal in the account's catalog is an omission. The ledger's state keeps nothing of an expired deal, and the catalog's record usually expires with it. The model tester's own case, without a cache, therefore still fails. The receipt directory may have the first receipt, but `history` does not read it.
- **Test.** `history_reports_a_lapsed_deal_that_the_catalog_lists`; `history_reports_a_lapsed_deal_to_another_account` is an expected failure.
- **Cost.** One query of the catalog.

Since then, `put` lists the expired deal of a receipt that it finds in the receipt directory, so that case needs no cache.

## The rest

No reader can find such a deal, but it can tell when there is none: no term has ended while the network is younger than `retention_ms`.
A history whose first deal is later now has an omission, so it never claims what the ledger cannot prove. `history_reports_a_lapsed_deal_to_another_account` passes.

- **Cost.** From the network's eleventh year on, a new file's `is_complete` is false, also for its owner, whose catalog knows nothing of other accounts' deals. `gaps` still shows whether events are missing.
- **Limit.** A client knows `retention_ms` at the genesis and at the deal. It misses a term under a shorter value that a vote has set and raised again in between.
- **Rejected.** A record of each expired file in the state, which would grow without bound.
