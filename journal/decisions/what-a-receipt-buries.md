# What a receipt buries

## Problem

A file is saved only once three copies, sealed by distinct operators, are recorded in a block under at least k further blocks. The receipt's block is the one that records the last of them.
With [preseals](preseal-records.md) that is usually the deal's own block, while the records of the stored copies follow about three blocks later. Does the promise still hold in full?

## Evidence

| part of the promise | what the deal's block has |
| --- | --- |
| Three distinct operators | Three signed acknowledgements, from the volume's three holders |
| Sealed | A root over the leaves of *every* chunk, after all four rounds under the operator's own key. It counts only if both other holders find 72 secret samples under it, and the same leaves in the stored copy |
| Recorded | **This did not hold.** The roots lay in a batch, and no outcome listed them. `GET /v1/blocks` showed no `seal` in the receipt's block, and the receipt's `replica_root` was a hash over earlier roots that no block had |
| Under k blocks | Yes, and the receipt proves all k |

The fault runner's check of a receipt against the blocks demands seal records above the deal's block and up to the receipt's, so it had to fail for every presealed file.

Two differences from a stored copy remain:

- **Tickets.** A holder seals up to 32 chunks of a block's deals again under a challenge. A refresh does the same to a whole copy after its receipt, so a receipt's root never was the copy's lasting one.
- **Memory.** At the deal's block, the plaintext is synced and the sealed chunks are not. They follow from it deterministically, and `Saved` waits for the synced copy and its attested record.

That record must be in a *final* block. No node drops one, so k blocks above it would not make it safer.

## Options

| option | receipt p50 / p99 on independent links | on the sphere | result |
| --- | --- | --- | --- |
| Count the k blocks from the stored copies' records | 2.25 / 3.12 s | 4.07 / 5.05 s | Rejected: it buys no safety |
| **Make the preseal a record of the ledger** | 1.82 / 2.63 s | 3.19 / 4.15 s | Chosen |

Simulated with 100 operators at the peak for 30 s, on links of 0 to 200 ms, one seed each. The first row is `STRICT` in `tail-of-saved-switches.patch`. Its last seal followed the deal by 3.3 and 3.6 blocks.

A block now has an outcome for each preseal, which its header commits to and `GET /v1/blocks` lists as a `seal`. Every root in a receipt is that of a record in the block that the receipt names for it.
The simulator, the ledger's tests and the fault runner check exactly that.

## What is given up

If an earlier deal of the volume had no preseal, a receipt names that holder's later record of the *earlier* deal, because `Saved` proves both. The file's own preseal then lies in a lower block.
Naming the file's stored record instead would never recover under load: each such record is later than the next deal's block.
