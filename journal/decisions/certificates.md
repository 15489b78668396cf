# Signature lists or aggregated certificates

## Problem

With 600 voters, every node checks 1,200 votes for each block, and every receipt needs a certificate of 401 precommits.
BLS signatures aggregate into one. Ed25519 lists were first chosen by calculation (`journal/decisions/light-clients.md`).

## Measurements

`cargo bench -p zinvault-ledger --bench certificates` runs the ledger's own Ed25519 code against `blst` 0.3.17, in both
variants of BLS12-381. Times are one thread's CPU time, the median of seven, on a busy AMD EPYC virtual machine; other
runs differed by up to 65% in single cells. BLS gets its best case: its keys are validated in advance, they replace the
Ed25519 keys in the voter set, and all precommits name one block.

| CPU time (measured) | Ed25519 list | BLS, 48-byte keys | BLS, 48-byte signatures |
| --- | --- | --- | --- |
| Sign a vote | 0.02 ms | 0.54 ms | 0.18 ms |
| Check a round's votes singly, as nodes do | 59 ms | 1,677 ms | 1,231 ms |
| In batches of 15, the arrivals of 50 ms | 34 ms | 239 ms | 221 ms |
| In one batch for each step | 28 ms | 146 ms | 82 ms |
| As optimistic sums of 15 | | 177 ms | 120 ms |
| As one optimistic sum for each step | | 52 ms | 19 ms |
| The cheapest of these if a tenth of the votes is forged | 59 ms | 1,287 ms | 922 ms |
| Build a certificate | 0.003 ms | 0.28 ms | 0.11 ms |
| Verify it on a node | 9.3 ms | 1.2 ms | 1.2 ms |
| Verify it in a receipt, with encoded keys | 9.3 ms | 7.6 ms | 11.6 ms |

A batch checks a random linear combination, which proves every vote. An optimistic sum proves only the sum. Either is
bisected when it fails.

| bytes (encoded; the BLS chain proofs are sums of encoded parts) | Ed25519 list | BLS, 48-byte keys | BLS, 48-byte signatures |
| --- | --- | --- | --- |
| Certificate | 26,575 | 280 | 232 |
| Voter set | 62,413 | 72,013 | 100,813 |
| Chain proof, which a block's receipts share | 92,864 | 76,169 | 104,921 |
| The same in Base64, as a standalone receipt embeds it | 123,820 | 101,560 | 139,896 |

A file's own part of a receipt contains no vote, so it is the same in all three (`docs/guide/receipts.md`).

## Choice

Ed25519 lists stay.

- The certificate shrinks 95 times, but the shared proof only by 18%, because a verifier needs the voter set and BLS
  keys are longer. At 333 files a block that saves 50 bytes a file (calculated). With short signatures the proof grows.
- Gossip validates a vote before it relays it. That takes 0.6% of a core with Ed25519, and 12 to 17% with BLS.
- BLS is cheaper only as one optimistic sum for each step. A node would then relay unchecked votes, or hold them for a
  whole step at every hop, and forged votes raise the cost 27 times or more.

Batching Ed25519 votes would save 0.3% of a core, delay each hop, and cost twice as much under attack, so nodes check
each message as it arrives.

## What the calculation missed

It predicted a saving of 26 KB, and overlooked that the voter set grows by 10 KB. The set is two thirds of the proof, so
it is the better target: a verifier needs only 40 of a voter's 104 bytes to count votes. Omitting the rest would change
the set's hash, and so needs a new ledger format.
