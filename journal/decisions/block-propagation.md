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

## Version 3: two hops

The simulator had let any two nodes talk directly. Among 600 real voters a producer is rarely connected to its witness, and a
dial takes three round trips, which is longer than a block. So everything urgent now takes the connections of the vote grid,
in which any two voters share two neighbors. Gossip still carries all of it.

| change | why | gain |
| --- | --- | --- |
| A candidate reaches its witness through up to four shared neighbors, and a block reaches everybody through the witness's row and column | See above. Having all voters dial each witness ahead would cost 600 handshakes a block | Not measured singly |
| A candidate that overtakes its parent is held | The minimum delay is now shorter than the parent's way | Not measured singly |
| Batches younger than one link delay travel with the block | Blocks overtook their batches, and each pull cost a round trip | Simulated, 40 nodes on slow links: blocks 2.78 to 2.35 s, p50 44 to 36 s. That run also had a witness timeout up to 17% longer, which was not kept |
| Deal and seal batches take the grid | A deal reached its block in 0.65 s on 100 real nodes, but in 0.97 s on 1,000 | About 0.1 s for each batch on an upload's way, for 0.035 core and 3 Mbit/s (calculated) |
| A failed pull is repeated after T, not after 4 s | With 60 of 600 real operators killed, nodes that missed a block stood still until ranks 5 and 6 signed. A relay passes a block on before it has all its batches | Not measured singly |

Rank timers start no earlier than one link delay after the tip arrived. In traces of slow links, rank 1 had timed out while
rank 0 still lacked the parent.
