# The cost of following the ledger

## Problem

One node, fed the traffic of 600 operators at 40,000 uploads a minute, may use half a core, 1 GiB and 20 Mbit/s.

`cargo bench -p zinvault --bench scale` feeds a real, voting node from 5 neighbors that all send every message. The node
holds no replicas, scheduled audits and candidates are left out, and byte counts exclude TCP/IP headers. All runs below
were on 8 cores at a load average of 15 to 160, so the CPU figures are rough.

| build | blocks | cores | memory | Mbit/s in, out |
| --- | --- | --- | --- | --- |
| dev, each batch handed over on arrival | 44 | 0.82 | 459 MiB | 19.4, 14.5 |
| the same, two more runs | 6 | 0.82, 0.90 | 270 MiB | 19.2, 14.7 |
| release, each batch handed over on arrival | 6 | 0.64 | 279 MiB | 19.2, 14.6 |
| dev, batches grouped for 25 ms | 6 | 0.56 | 281 MiB | 19.2, 13.7 |

The last two builds also have other changes to the ledger, so the gain of grouping is not isolated.

## What we learned

The guess was that signatures dominate, and the plan was to verify many batches in one multiscalar multiplication. A
profile gave the curve arithmetic 12% and the kernel 34%, mostly task switches: each of 640 batches a second woke a
verifier thread, the engine thread and the network task in turn. Grouping arrivals removes most of those wake-ups, for at
most 25 ms on each gossip hop.

The engine and the disk have separate threads. With one, each sync before a vote would have stopped the relaying of all
gossip; the mean was 14 ms on a small cluster (measured).
