# The read window, and the choice of a holder

## Problem

Three fixed numbers ruled reads: 8 segments for a file, 48 for a `restore`, and a hedge after three times the mean latency, at most 5 s.

| case | result | cause |
| --- | --- | --- |
| `restore` of small files | 123 a second | 48 / 0.38 s |
| 1 GiB | 22 to 49 MB/s | 8 MiB for each round trip to a random holder |
| 1 to 10 Mbit/s | 3 bytes received for each byte, or timeouts | A body that was arriving counted as late |

## The window

All reads of a client share one window of bytes: the delivery rate times four round trips and 250 ms. A rate sample is all bytes delivered
during one transfer divided by its duration, as in BBR. The round trip is each node's least, since a mean includes the queue that the window causes.

These alternatives were rejected by calculation, not run:

| option | why not |
| --- | --- |
| Rate samples over fixed intervals | Three segments that share a slow link end together, which looks like a fast link. |
| Start with some MiB | At 1 Mbit/s, that is 500 small files, each below the read timeout's minimum of progress. |
| Grow by the rate alone | With new connections it gains about 3 times a round, so small files need five rounds. A transfer that met no queue now adds 7 times its bytes. |
| Bytes alone | Where loss limits each connection, the window would never grow. Two to eight transfers are always allowed. |
| A gateway's first reads wait for the window | A burst after a pause would wait for several rounds. They count in the window, but never wait. |

A horizon of at most 5 s used 82% of a simulated 1 Mbit/s link with a round trip of 4 s, so it is 6 s.

## Hedging

A transfer is repeated once nothing has arrived for its node's round trip, twice that on a new connection, plus a margin and the link's queue.
Progress alone would let a holder that trickles stall a read for two minutes, and one transfer cannot tell a slow holder from a slow link. So a slow
transfer gets a *trial* of another holder, at once if it has under an eighth of its share, and otherwise once in 30 s for the whole client.
Of two arriving bodies, the one that would end later is cancelled.

A wrong first version spared every node's second transfer from cancellation, so that a liar could not cancel honest ones forever. A trial of a node that
had lost earlier then ran to its end, and a simulated slow link received 1.9 bytes for each byte. Trials are now always cancellable.

That version also measured a transfer's rate over 200 ms. On a shared link of 1 Mbit/s a connection gets a burst about twice a second, so a healthy
transfer often showed a rate of zero, and lost to its trial. One real `get` received 1.01 bytes for each byte, and the next 1.32. The rate now has a
memory of 2 s, and a trial must be three times as fast.

## Holders

Reads rank holders by round trip and outstanding bytes. Other calls keep their random order, because a retry must not always meet the same liar.
On a large network most holders are unmeasured. On an idle link a read asks all such holders at once, and probes them for later reads.

At first a holder's cost doubled with 4 MiB outstanding, which spread a large read over all five. Its segments are consumed in order, so each one
from a distant holder on a new connection stopped the output for up to 0.8 s. The cost now doubles with 64 MiB, or follows the measured duration of the holder's
transfers if that is higher. Alternating `get`s of 1 GiB on one network took 3.2, 4.4 and 4.5 s before, and 2.0, 2.2, 3.0 and 3.7 s after.

## `restore`

10,000 files of 32 KB, with the whole network on four busy cores:

| change | before | after |
| --- | --- | --- |
| the window and near holders; nearest node 3 ms away | 81.6 s (another run) | 6.2, 6.4 s |
| a task for each file, and the account check beside the catalog's load; the same network | 6.2, 6.4 s | 4.7, 5.2 s |
| one look-up for many files instead of a referral each; delays of 50 to 200 ms | 9.2, 9.7 s | 6.5, 7.0 s |

In the last runs, 1.5 s passed before the first file, 0.8 s while the window opened, and 0.6 s after the last file for its receipts.

## What stands in the way

- A `restore` begins with round trips in sequence for the checkpoint, the account and the catalog. They take 1.2 to 1.5 s of the 4 s that 2,500 files a second allow for 10,000.
- Each receipt needs a look-up at a third of the operators. With 600, that is about 38 KB for each file (calculated), which the window does not count. A catalog that records each deal's volume would avoid it.
- A `restore` of 8 KB files receives 3.6 KB more for each. Receipts, look-ups and HTTP headers are the likely parts; they were not counted separately.
- A small file is one request on its own connection. A request for many would save most of the CPU and the handshakes.
- A first read from a holder without an open connection takes a handshake too, and so does the next holder after a silent one.
- Segments that are in flight are not withdrawn. If a link becomes a hundred times slower during a large read, they can reach their timeout, and the read fails.

## Further measurements

`latency` ran on 30 operators on four busy cores, once for each column. Its files share one volume, so most reads find an open connection; a new one adds a
round trip. Each limit, in parentheses, is the measured round trips to the nearest node and holder, or to the two nearest holders.

| p50, p99 in ms | fe01e26 | Its nodes with the gateway of 6abbe38 | 6abbe38 | 6abbe38 on a sphere |
| --- | --- | --- | --- | --- |
| First read of 32 KB | 320, 1,175 (75) | 77, 192 (75) | 106, 119 (102) | 198, 248 (195) |
| Repeated read | 331, 883 | 40, 53 | 0.06, 0.3 | 0.05, 0.8 |
| `304` | 357, 873 | 40, 41 | 0.05, 0.6 | 0.04, 1.4 |
| The nearest holder is paused | 377, 1,270 (152) | 205, 223 (151) | 329, 538 (232) | 572, 1,007 (393) |

On a limited downlink (`bench-reads` with `--downlink-mbit`, commit fead63c), all received bytes count, receipts and the chain included.

| Command | Mbit/s | Bytes received for each byte; the target is 1.05 | Share of the link |
| --- | --- | --- | --- |
| `get` of 5 MB | 1 | 1.052, 1.053, 1.069: **missed** | 93% to 94% |
| `restore` of 600 files of 8 KB | 1 | 1.44: **missed** | 67% |
| `restore` of 12 files of 1 MB | 2 | 1.014, 1.015, 1.018 | 95% |
| `restore` of 150 files of 280 KB | 10 | 1.018 three times | 92% to 93% |
| `restore` of 200 files of 1 MB; `get` of 200 MB | 50 | 1.007; 1.004 | 94%; 98% |
