# Bandwidth and CPU in the simulator

## Problem

Messages and computation were free, and that hid two storms of audit answers under version 1: one after a partition of
1,000 real nodes, and one with fast blocks on slow links, in which 40 real nodes stored 22 GB of chain by height 63.

## Model

Each node has a queue for its processor and one for each direction of its link. Every copy of a message is charged to
both ends, duplicates included. A busy node's messages wait, blocks and votes ahead of batches, and above 64 MiB it drops
batches as a real node does. Simulating TCP was rejected: it needs an event for each packet.

| cost | value | from (measured on real nodes) |
| --- | --- | --- |
| one copy of a message, sent or received | 25 us | 345 fewer batches a second saved about 0.12 cores, with nine copies and four signatures for each ([node threads](node-threads.md)) |
| one byte of it | 15 ns | 38 Mbit/s more after the partition took 0.17 more cores, of which about 0.03 went to proofs |
| signatures | 50 us for one, 23 us for each further one | the signature benchmark |
| applying a record | 17 us | the ledger benchmark, for a deal; assumed for other records |

## Comparison with real nodes

Version 1, links of 0 to 2 s. Each figure is from one run.

| case | figure | real | simulated |
| --- | --- | --- | --- |
| 40 operators, `min_delay_ms` 900, `lottery_mean_ms` 300, `deadline_intervals` 60, 20,000 files of 16 KB a minute for 100 s | chain on all nodes | 22 GB | 11 GB, from 3,042 demands; 86 Mbit/s a node |

The simulated load came in two halves, and its figure counts final batches only, whereas a real store also has a journal.
This storm needs no cost model at all, only spot checks that time out when the round trip is too long.

## Large networks

Deliveries came every 250 ms, which is too coarse for a receipt of 12 s. A real node handles gossiped batches in groups
50 ms apart, so that is now the tick, and each earlier hop adds half of it. All other messages are handled in parallel
steps of 5 ms, with each delay rounded to the nearest step.

| 30 nodes, links of 0 to 200 ms, 991 uploads (simulated) | hop by hop | in bulk |
| --- | --- | --- |
| receipt p50, p99 | 7.5 s, 9.3 s | 7.7 s, 10.2 s |
| mean block interval | 0.79 s | 0.83 s |
| received by a node | 1.51 Mbit/s | 1.35 Mbit/s |

Delivering batches only to producers would be far faster, but it would bypass the pools in which both storms took place.
Two items led the profiles. `memcmp` under ordered maps took 14% with 1,000 nodes, so identifiers now compare their first
eight bytes inline. Sealing tickets took 30% of a small run, so the simulator seals one round. Neither gain was timed by
itself, because the machine was overloaded.
