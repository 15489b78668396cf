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
