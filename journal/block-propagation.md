# Getting a candidate to its witness

## Problem

A block exists only once a witness has signed it, and the witness must hold all its batches to validate it. If that takes
longer than the witness timeout of 4 s, the next rank signs too, perhaps another candidate, and the height forks. With
links of up to 2 s, one extra round trip uses up the whole timeout. Yet each batch that a block leaves out costs its
uploads a block interval.

## Options

Each row turns off one mechanism. All figures are simulated with production timing, `load-swing --blocks 100 --seed 1`,
which gives about 130 blocks. The switches were temporary edits of `engine/produce.rs`. One seed of this length supports
the fork rate and the median roughly, and no p99.

| | heights reorged | receipt p50 | candidates per block |
| --- | --- | --- | --- |
| **60 nodes, 40 operators, every link at 2 s** | | | |
| as built | 0% | 105.1 s | 2.8 |
| candidates and proofs by gossip only, with no batches attached | 13.2% | 110.0 s | 3.1 |
| direct, but the witness pulls the batches that it lacks | 3.0% | 106.1 s | 2.7 |
| a block takes only batches that are 2 s old | 0% | 107.2 s | 2.7 |
| producers do not yield to a candidate that they have seen | 0% | 105.1 s | 3.5 |
| **100 nodes, 60 operators, links of 0 to 2 s** | | | |
| as built | 0% | 87.3 s | 1.5 |
| gossip only | 0% | 86.4 s | 1.6 |
| the witness pulls | 0% | 85.7 s | 1.5 |
| only batches that are 2 s old | 0% | 90.3 s | 1.6 |
| producers do not yield | 0% | 87.3 s | 2.0 |

## Choice

A block takes every batch that has arrived. The candidate goes directly to three ranks, the first of which also gets the
batches of the last 4 s, and it is gossiped as well. With mixed delays the direct path gains nothing measurable,
probably because gossip finds a route over fast links. It is there for the slow case.

Gossip is kept because any rank may have to step in, and every rank needs the candidate's arrival to start its timer. It
also lets producers yield, which removed a fifth of the candidates and changed no other figure. Without it a new
candidate would appear every 2 s for as long as the first witnesses are offline.

## What was wrong

- The first version let a producer yield until the first known candidate was due. A candidate may be stamped up to 14 s
  ahead, so an operator with a losing ticket could have sent it early and silenced the winner. Now only candidates that
  are due and complete count. This was found by reading, not by the simulator, and has a test.
- Seal records were first offered to the block builder in order of arrival. A record that missed one block and its
  successor replace the same root, so the older one would win and the newer uploads would wait another interval. They
  are now offered newest first.
