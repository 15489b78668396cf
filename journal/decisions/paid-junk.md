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

## Calculated costs

These costs of a third of the weight are calculated for
600 founders with 120 TB of copies, 35 TB of founder weight and 300 TB of capacity, and no honest uploads meanwhile.

| Cost | Amount |
| --- | --- |
| Storage | With a third of the capacity, an attacker gets a third of the new copies and only approaches a third of the weight. With half, it gets there after 310 TB of new copies, of which it must seal and keep 155 TB |
| Bond | 300 TB of capacity: 28 trillion credits, the price of 28 TB of files |
| Fees | 103 TB of files: 103 trillion credits, about half of which goes to honest operators |
| Time | Capacity grows by at most 0.02% an epoch, so doubling it takes 9.6 days, in public view |

Honest uploads lower the fees, since the attacker's capacity is assigned its share of them. At 2,000 files of 280 KB a
minute they supply those 103 TB in 128 days. On a network without files, 23 TB suffice.

The table assumes that all open volumes fill. An attacker that supplies nearly all uploads can choose to leave some
operators' volumes empty, which the ledger cannot tell from their refusing uploads. The median limits those to half of
the capacity, so the attacker's share of the new copies is at most about twice its share of the capacity. The
[simulated](../../docs/internals/simulator.md#results) attackers get far less.
