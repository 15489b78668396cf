# The collapse of 600 operators

## Problem

Version 2 gave receipts in 10 s on 20 operators, but 600 collapsed at the peak: p50 79 s, and forks at 75% of the heights (measured).
Each upload caused nine gossiped batches. Six came from [spreading uploads](upload-order.md) over 1,200 volumes, and three from
[catalog commits](catalog-log.md).

The simulator had predicted 13.9 s. It had one client, no catalog commits and no cost for syncs.

## Question

With few active volumes, 100 operators on a 32-core machine carry the peak at a p99 of 8.1 s, against 17.6 s before. They use
20 of its cores, so that machine cannot show whether 600 voters among 1,000 nodes do. Votes, gossip hops and connections all grow
with the network, and files of 280 KB need about 20 cores for sealing alone. 75 machines with 8 cores give each node twice the
0.3 core that it is meant to need.

## Runs

Each row is one measured run of 1,000 nodes at 20,000 files of 280 KB a minute. The changes of a row were not measured singly,
except as far as the stages show them.

| commit | what is new | duration | p50 | p99 | slowest | cores a node |
| --- | --- | --- | --- | --- | --- | --- |
| 3f9d5c6 | Order of volumes, catalog entries, 0.43 s blocks, vote aggregators | 80 s | 7.2 s | 9.5 s | 14.2 s | 0.25 |
| ec98791 | Warm look-ups (0.67 to 0.41 s), batches through the grid (0.97 to 0.84 s until the deal's block), early proof requests, mimalloc | 600 s | 7.0 s | 11.2 s | 27.5 s | 0.28 |
| 5b0b1a3 | [Overlapping attestation checks](attestations.md#overlapping-checks); no mimalloc | 600 s | 6.8 s | 9.0 s | 11.8 s | 0.29 |

- The short run hid a defect. Only the ten minutes had volumes whose attestations fell behind, four times.
- Requesting proofs early was expected to gain half a second. That stage grew from 0.93 to 1.15 s instead, for an unknown reason.
  Most of it is the wait for a certificate through the aggregators, which makes it the largest remaining gap.
- The last seal record follows its deal by 2.5 blocks, where one is the floor.
- After a partition of 60 s, blocks recovered at once but uploads did not. The first guess was that the ledger and the client
  both avoid a stalled volume's operators for two minutes. But after five minutes at half the CPU, the gateway's backlog also drained at
  only 17,000 a minute, so its window or its reads from the spool are suspects too. Neither is confirmed.

## The simulator now

It has a client for each account, their catalog traffic, and a cost for syncs that is assumed and not fitted.

| 20,000 a minute | p99: measured, simulated | batches a second | cores a node |
| --- | --- | --- | --- |
| 1,000 nodes, 280 KB | 9.0 s, 8.4 s | 144, 154 | 0.29, 0.16 |
| 100 operators, 8 KB | 8.1 s, 7.4 s | 59 to 74, 77 | 0.20, 0.10 |

So it still charges only about half of the real CPU time. Its run of version 2 with 600 operators did not finish in 280 s, so it has
not been shown to reproduce the collapse.

## Seed sweeps

On commit 5b0b1a3, `partition` passed all of the 10,010 seeds from 100,000. `random-faults` had no wrong answer in them, but three
seeds made no progress. In 101,304 and 106,658, a bare quorum stalls after one voter has lost its chain store. In 107,817, one node keeps
abstaining. Their causes are not known.
