# Paid junk and saved files win blocks (open)

Found by a model's comparison of the promises with the manual.

- **Symptom.** An operator that pays for random bytes gets them stored like any file, and their holders gain weight. Most tickets come from
  sealing saved files again: upload tickets won 3% of the blocks at the peak (commit 5b0b1a3).
- **What is checked.** Unpaid, replayed and forged work wins nothing. The ledger draws the holders, so junk gives its uploader
  [little more than its share](../../docs/protocol/ledger.md#what-a-third-of-the-weight-costs) unless it supplies nearly all uploads. A simulated junk miner
  with 20% of the weight got 19.7% of the blocks (version 2).
- **Why no check of the bytes can exist.** An encrypted filing is indistinguishable from random bytes, and an operator can upload real public
  documents from a new account. A fix needs an authority that admits accounts or files, which could then censor filings.
- **Why saved files give tickets.** With upload tickets alone, the chain would stop when uploads do, and with it audits, repairs and the k blocks
  that confirm the last receipts. A new deal also needs a block before it gives a ticket. A fix needs another source of blocks, which would be tied to no file at all.

Nothing was built. `paid_random_bytes_give_no_tickets` in `zinvault-ledger` is expected to fail. The `junk-mining` scenario bounds the gain.
