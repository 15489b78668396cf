# Blocks named batches that most nodes had discarded

## Problem

On links of 0 to 2 s, 1,000 real nodes took a p99 of 124 to 146 s at 20,000 uploads a minute, with blocks 5 to 8 s apart. Traces of
smaller networks showed the largest cause. A holder repeats an attestation, the repeat is stale once the first is in a block, and
nodes dropped it and stopped relaying it. But an attestation becomes valid again when a newer version of the copy is attested, so
a producer that still held it put it into a block. Nearly every node then had to pull it, from a peer that lacked it too and did not
answer. The retry came after 3 to 4 s, and the block's children waited.

## Why the simulator seemed to miss it

It did not. The published 66 s were simulated on version 3, with 100 nodes and a fifth of the load. Nobody had run the real case. With
the engine of fe01e26 (`latency --blocks 9 --max-delay-ms 2000`, one seed each):

| nodes | further options | p50, p99 | blocks | pulls for each import |
| --- | --- | --- | --- | --- |
| 1,000, real | clients within 200 ms | 91 to 98 s, 124 to 146 s | 5.4 to 8.5 s | |
| 1,000 | none, so clients are up to 2 s away | 116 s, 147 s | 5.2 s | |
| 1,000 | `--client-delay-ms 200 --initial-window-kib 256` | 97 s, 119 s | 5.4 s | 1.14 |
| 150 | `--client-delay-ms 200` | 61 s, 76 s | 4.1 s | 0.92 |
| 150 | the same, and `--initial-window-kib 256` | 82 s, 140 s | 4.5 s | 1.20 |
| 100 | `--client-delay-ms 200` | 43 s, 57 s | 3.1 s | 0.82 |
| 100 | the same, and `--initial-window-kib 256` | 60 s, 140 s | 3.1 s | 0.89 |

The wrong guess was that delivery in bulk, which ignores the verdicts, hides the cause. It shows in both kinds of delivery, and grows with the
network. What the simulator did lack was the second cause, the streams' small first windows, and clients on faster links than the nodes.
Both are options now, and the report counts pulls.

## Options

| option | outcome |
| --- | --- |
| Make staleness permanent | The real root, but a ledger rule. It would make retired batches unnecessary for attestations, though not across forks |
| Producers check every pooled batch at every tip | Not built. Nodes have different tips, so one can still keep what another drops, and it costs a check for each batch and block |
| Keep stale batches in the pool | Not built. The node's own blocks would offer them again and again |
| Keep them apart from the pool, and relay them | Chosen |

Anyone can replay old batches, so those that are obsolete on arrival get half of each limit, and are not relayed above it. A replayer
can thus use up an operator's share, which brings back the pulls, but no longer the unanswered ones. A batch of a later protocol version
is still not relayed, because older peers would penalize the relay.

A request for batches is now held until they arrive. The first retry follows a typical round trip instead of the witness timeout, which is
2 s instead of 3 s on slow links. A block that arrived before its parent is passed on through the grid when the parent comes. Relaying it
at once was rejected: its ticket cannot be checked yet, and a dishonest witness could get its honest neighbors banned.

## Result

Simulated as above, with `--client-delay-ms 200`. The changes were not measured singly; in throwaway trials on real nodes, keeping the
batches gave most of the gain.

| nodes | | p50, p99 | blocks | pulls for each import | heights reorged |
| --- | --- | --- | --- | --- | --- |
| 100 | before | 43 s, 57 s | 3.1 s | 0.82 | 5.9% |
| | after | 30 s, 38 s | 2.2 s | 0.16 | 3.7% |
| 150 | before | 61 s, 76 s | 4.1 s | 0.92 | 7.8% |
| | after | 36 s, 52 s | 2.5 s | 0.09 | 0% |
