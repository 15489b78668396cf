# Carrying the votes of 600 voters at a block a second

## Problem

Version 1 gossips each vote. With 600 voters, three votes a round and about four copies of each, a voter handles 7,000
messages a round. That was 0.03 core at a block every 10 s, and is ten times as much at a block a second. Each step also
takes four to six gossip hops, and a block must be final within k = 6 block intervals or the chain stalls.

## Options

| option | outcome |
| --- | --- |
| Gossip every vote | Built. It remains the fallback, and the only path of version 1. |
| A few collectors a round, who send back merged quorums | The first guess, dropped on paper. A collector sends 27 KB to 600 voters, 130 Mbit for each step, and needs more connections than a node allows. Rotating it costs 600 handshakes, and a dead one costs a timeout. |
| A tree of collectors, with quorums gossiped back | Not built. It has the least CPU (about 0.04 core, calculated), but six hops for each step. |
| BLS aggregates | Rejected earlier, in `certificates.md`: a relay has to check each vote. |
| A grid: each voter sends to its row and column, and relays between them | Built and chosen. Two hops, 48 lasting connections, no special node, and merged votes are verified in batches. |

## Result

Simulated with 1,000 nodes, 600 voters, links of 0 to 200 ms and 30 s of 20,000 uploads a minute, one seed each
(`silent-voters --attacker-weight 0.001 --max-delay-ms 200 --blocks 3`, once without a grid in `Membership::new`). Nothing else
differs between the columns. The costs are those of the whole node. The load starts before the pace has settled, and the
receipts did not yet wait for the certificate of their last header.

| | gossip | grid |
| --- | --- | --- |
| block to final, median | 2.93 s | 1.35 s |
| block interval, mean | 1.16 s | 0.95 s |
| heights with a reorg | 13.6% | 0% |
| receipt p50, p99 | 16.4 s, 21.1 s | 11.2 s, 14.1 s |
| cores, mean and largest node | 0.53, 0.99 | 0.28, 0.52 |
| Mbit/s received, mean and largest node | 25.9, 55.8 | 17.9, 39.8 |

## What needed care

- A vote arrives if one of its two relays works. With a tenth of the voters dead, 89% of all votes arrive, which is a
  lock quorum. With 30% dead only 64% do, which is no quorum (calculated). So a voter gossips too once nothing has
  become final for 6 s, and keeps doing so for 60 s. Falling back for each vote would cost that timeout in every step.
- Gossip forwards only what a node accepts as new. Most voters already have a vote from the grid, so the fallback would
  die at its first hop. A known vote is therefore forwarded once.
- Certificates are now rarely published, and a lock quorum names no round. A voter that had fallen three rounds behind
  would have followed the chain without ever voting again. It now asks a voter once it sees a later round.
- Relayed votes skip the queue in front of the disk, since they carry no signature of the relay.
- Voters precommit different heights of one chain in many fast rounds. The next round then waited 6 s for its primary.
  It now does so only after a round without a certificate, and all such waits start at 0.5 s and double.

## Version 3: aggregators

In the full grid each of 600 voters sends and receives about 400 messages a round. With rounds back to back, that alone
would take about 0.24 of the 0.3 core that a node may use (calculated). Now only three voters of each row relay, which leaves
about 50 messages a round. They follow from the target's height, so no message or agreement was added.

| | version 2 | aggregators |
| --- | --- | --- |
| 600 real voters at the peak: block interval | 0.75 s | 0.43 s |
| cores of a voter's `peers` thread, and of its `chain-driver` | 0.13, 0.17 | 0.10, 0.17 |
| 150 simulated voters: block to final, median | 0.97 s | 1.49 s |

The real runs differ in more than the transport; the first is a trial with few active volumes.

The price is a third hop in each step, and that a block now usually waits for the running round to end. On slow links that
cost seconds and saved nothing, because rounds are rare there. So above a link delay of d/8 every voter relays again.
Aggregators work in both modes, so voters need not switch together.

- Streaming votes to the row before they make a quorum would gain 15 ms a step for three times the messages (calculated).
- Every voter verified the gossiped lock quorum in full, although it held most of its 450 signatures. It now checks only the rest.
- Not built: a cache of decompressed keys. It would save about 6% of a node's CPU (half of the decompression in the profile), but the
  signature library's batch verifier takes only encoded keys.
