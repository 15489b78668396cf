# Attestations in two link delays

## Problem

With [preseals](preseal-records.md) and version 5's blocks, k blocks take 0.8 s on ordinary links and 2.3 s on slow ones (simulated). An attestation took a commit, an announcement, a request
and an answer between the two farthest holders, and then a slot and a block. That was longer on both, and tickets that lag by a block would delay its start.

## Options

| option | result |
| --- | --- |
| The holder pushes samples that a block's challenge selects | Rejected. A producer and its witness know the challenge while they choose the block, so a colluding holder would know its samples |
| The holder pushes leaf hashes, and the attester seals samples itself | Rejected before: it sees no stored byte |
| Ask at the deal's block, and check the samples against both roots | Rejected. The replica root is chosen after the samples are known, so it could be junk everywhere else |
| **The same, and the answer has all presealed leaves** | Chosen. They are fixed before the samples, and determine the replica root. They are 3% of the bytes, about what the samples' paths to the presealed roots took |

The answer proves the roots before and after one append, and not a version. A job that commits two appends at once therefore needs no other check.
The check has 72 samples, so that with the ordinary check after a failure, a holder that lacks a fifth passes with a chance of 8.5e-7 (calculated).

Standbys have no preseals, and keep three delays. They are rarely last, because one of two or three suffices. Only two holders check each at first, which saves a third of those proofs.

## Results

[The other entry](preseal-records.md#results) has each change by itself. This is the timeline of 422 appends on 12 real operators, with independent links of 0 to 200 ms and 3,000 files of 32 KB a minute.
The machine was shared with builds, blocks were 0.2 s apart, and tickets did not lag yet. Times are milliseconds from the median adoption of the deals' block, to the last such event of a volume.

| event | mean | p99 |
| --- | --- | --- |
| a holder's commit | 109 | 442 |
| an early check | 396 | 500 |
| a standby's check | 527 | 664 |
| a holder's ordinary check, in the 40 appends without an early one | 646 | 756 |
| the block of `Saved`, 4.5 blocks later | 925 | 1,344 |
| the k-th block | 1,236 | 1,640 |
| the later of those two | 1,242 | 1,640 |

## What failed

Eight simulated nodes on links of 1 Mbit/s get several times the load that they can carry. The figure is the share of released deals, over three or four seeds. It was 0.38 before version 5.

| variant | share |
| --- | --- |
| version 5 without preseals | 0.66 |
| early checks with the ordinary timeout of 10 s. Request and answer both queue, so each answer was sent twice | 0.86 |
| **a timeout of 20 s** | 0.64 |
| that, and no further check while a sealer's answer is late (`early-checks-hold-back.patch`) | 0.998 |

Holding checks back was meant to shorten the queues. But offers that time out and are repeated keep them full, and each check then waits for the previous one's whole round trip.
That collapse needs admission by the link's backlog, which does not exist.
