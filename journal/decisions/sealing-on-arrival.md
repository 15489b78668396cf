# Receiving and sealing before the block

## Problem

On 1,000 nodes the time from a deal's block to `Saved` was the largest stage: p50 3.2 s and p99 10 s, and 39 and 67 s on slow links. Holders began to
seal only at that block. Standbys then fetched from all three holders in order, so the farthest one set the pace. For a large file, the transfer, the
co-holders' copies, their sealing and the standbys' copies ran in turn, an entry holder could send each byte five times, and any interruption restarted at byte 0.

## Decisions

| question | options | chosen, and why |
| --- | --- | --- |
| Who supplies a standby? | The entry holder; a co-holder; a fetch when the deal's batch is seen | A co-holder. Nobody sends a file more than twice, and it needs no new message |
| Which salt? | A recent challenge; a constant | Zero. It can never be a ticket's, and neighboring files share one extent |
| Where do presealed chunks wait? | In the pack; in memory or a temporary file | The latter. A deal that is never recorded would leave a hole in the pack |
| What if they are not ready? | The job waits; the job takes over | It takes over, so presealing can run at the lowest priority |
| Push or long poll for segments? | | Push. Polls for a slow upload would occupy a peer's 24 request slots |
| Who may resume a file? | Anybody with the signed deal; the holder of a token | The token, which differs for each operator. Co-holders now see the deal early, and could spoil the file |

A client sends no outboard, so a segment is verified only with the whole file. Each operator therefore holds back the last segment until it has verified all,
and uses presealed segments only from a transfer that passed. Early copies have a reservation table of their own, so they cannot cause the refusal of an offer.

With 8,192 tickets a block, a holder would seal nearly everything twice. The default is now 128, one call of the kernel. An operator's odds do not depend on the count. Its
refresh window has about 10 chunks a block, so 93% of a busy holder's wins are still fresh uploads; with 32 it would be 76% (calculated). **No proposal can change that
parameter**, so existing networks keep 8,192, and their holders preseal no small file until a protocol version migrates it.

## Results

Real processes. Other changes landed in between wherever two commits are compared.

| 1,000 nodes at the peak | fe01e26 | 145bd81 |
| --- | --- | --- |
| deal's block to `Saved`, p50 / p99, 0 to 200 ms | 3.2 / 10.0 s | 1.8 / 6.3 s; sphere 1.8 / 3.2 s |
| the same, 0 to 2 s | 39 / 67 s | 8.5 / 13.5 s |
| sealed bytes that were stored as presealed, on one node of each host | | 88% to 96% |
| the job after a block, median | | about 30 ms |
| blocks won by fresh uploads | 3% | 4.4%; sphere 4.9% |

With 12 operators and forwarding switched off and on, the standbys' jobs that had to fetch fell from 99% to 0.6% (three runs, one of them on the sphere). On 0 to 2 s they fell
from 90% to 1% (one run). [The simulator](prompt-records.md) has each step by itself. No timing of single steps on real processes is valid, because every
machine that was tried lacked CPU. Under that overload, presealing gave a p50 of 83, 57 and 39 s against 57, 51 and 46 s without, so it may cost some capacity.

One file through a gateway, 7 operators on 16 cores, independent links of 0 to 200 ms. Each figure is one upload, in seconds to the receipt.

| | 35 MB | 200 MB | 1 GiB |
| --- | --- | --- | --- |
| one round, with IFMA: commit 90ee085 | 8.9, 8.4 | 19.6, 15.8 | |
| the same, with pipelining and all other changes until then | 5.2, 5.1 | 6.9, 8.0 | |
| one round, a slower CPU: pushes and presealing off; on | 6.2; 6.5 | 12.2; 7.6 | 34.1; 25.3 |
| four rounds, that CPU, which limits the rate: off; on | 8.3; 7.4 | 19.3; 16.8 | both over 50 |

Large files were not timed on the sphere. A file of 50 MB on a link of 20 Mbit/s that is reset every 15 s was never saved. It now takes 27 s, and 1.00 bytes are sent for each.

## What stands in the way

- **A record needs two crossings of the network.** A block takes 0.2 to 0.3 s to reach the holders, and their records about as long to reach a producer, while blocks are 0.41 s
  apart. Only 9% to 24% of the uploads have their records in the next block. Faster sealing cannot change that. A record that names the deals instead of
  the block's prefix could, and needs a ledger rule. Version 5 has [preseals](preseal-records.md) for that, and migrates the ticket limit to 32.
- A standby fetches a small file again if the block overtakes the forwarded copy.
- Sealing threads keep their niceness of 5. `SCHED_IDLE` was not tried: presealing shares locks with the upload path, which a starved thread would hold.
- The simulator forwards a large file only once a co-holder has all of it.
