# An overload by many accounts

## Problem

A gateway refused only a flow with [64 uploads of its own](upload-flows.md). When 200 accounts overload the sealers together, few have that many. At 5.5 times the capacity the gateway accepted 73%
of the uploads, the median wait was 94 s, and the backlog needed over three minutes to drain.

## Options

| option | verdict |
| --- | --- |
| Refuse everything while the whole backlog is long | Not built. It refuses the light accounts too |
| Refuse the flows that were above the mean recently | Not built. A queue of scans would get the busiest filing account refused, although it waits in another lane |
| **The wait under fair queuing** | Chosen. A flow with *n* uploads waits for up to *n* + 1 of every flow, at the gateway's recent rate |
| The window treats any flow with two waiting files as a migration while the ordinary volumes are busy | Built, no clear gain: `overload-lane.patch` |

A flow that waits also counts as a migration, so the ordinary volumes drain and stay short for the others. The default limit fell from 20 to 10 s, since it is also the time to recover.

## Results

Ten operators with four sealing rounds, 200 accounts with a Zipf distribution, 280 KB, links of 0 to 200 ms, and 60 s of overload without retries. The machine was shared and saturated, so the
capacity varied between runs. One run each; a light account is one of the last 140.

| | offered, in capacities | accepted | p50 in the overload | light accounts' p50 in its last 12 s | p50 in the 30 s after it |
| --- | --- | --- | --- | --- | --- |
| Before | 5.5 | 73% | 94 s | 84 s | 107 s |
| The fair wait, with rates over 5 s | 3 | 39% | 19 s | 4 s | 3.7 s |
| Rates over 3 s | 4.5 | 33% | 23 s | 9 s | 5.7 s |
| The same, a pause told from the final blocks, and the patch | 4.5 | 33% | 20 s | 9 s | 4.9 s |

In all but the second row some uploads had no receipt at the timeout, of 200 s in the first and 80 s in the others, and the percentiles leave those out.

Every one of these runs accepted nearly all uploads of the first 12 s, and their waits set the p99. Two guesses were wrong: neither a shorter average nor a stricter test for a pause changed that.
Holders acknowledged what they *declare* they can seal until the ledger showed a late sealer, and the accepted files then sat in the ordinary volumes, ahead of the light accounts.

## The sealing wait

At three capacities, the lighter 140 of 200 accounts alone offer 0.6 of one. So no priority class can protect them: every queue has to stay short, and the busiest flows have to be refused within a second or two.

| signal | verdict |
| --- | --- |
| The gateway's pending uploads and receipts alone | Not built. A normal rise of the load, a frozen holder and slow links all look like an overload |
| Unsealed bytes in the ledger | That is the existing limit. It needs 2.7 s to call a sealer late |
| The age of the oldest queued piece | Not built. At three capacities the backlog is three times that age |
| **Queued chunks times the measured time of one, in probes and acknowledgements** | Chosen. It includes the waits for a CPU, and reaches the gateway about 1.3 s after the onset |

A holder that lies about it can turn senders away from its volume, as it already could by answering that it is busy. A gateway uses the median of at least three volumes. The simulator's holders report no wait.

Two controllers were built on it. The first made a flow's share inversely proportional to the wait. The second uses the wait only to detect an overload, and then limits the pending uploads to the rate of receipts times
1.8 normal latencies, which acts without delay. The first is `overload-first-controller.patch`, for d2e8b22e.

Ten operators with four rounds, a gateway and the generator on one host of 8 cores, 60 s without retries. Each figure is one run on a host of its own, and the hosts' speeds differed by up to a factor of two.
From here on, a light account is one that offered at most half of the mean; for b54c70af it is one that saved that much.

| | offered, MB/s | saved, MB/s | light accounts' p50, p99, s | their uploads refused | normal again after |
| --- | --- | --- | --- | --- | --- |
| b54c70af; 621 uploads had no receipt after 40 s | 56 | 14.0 | 13.2, 37 | not counted | over 20 s |
| First controller; 61 had none | 56 | 7.0 | 10.2, 35 | 58% | 10 s |
| with lower thresholds | 56 | 11.8 | 4.7, 11.4 | 47% | 6 s |
| with a narrower range of shares | 56 | 9.6 | 11.9, 28 | 47% | 6 s |
| with both, and usages over 20 s | 56 | 11.3 | 4.2, 9.6 | 46% | 2 s |
| **Second controller** (d2e8b22e) | 47 | 20.9; 18.6; 16.6 | 4.9, 9.1; 5.3, 9.5; 3.3, 6.0 | 11%; 18%; 14% | 6 s |

The first controller failed because the wait is noisy and late. When few uploads are acknowledged it has no reports, so it accepted a flood exactly when the backlog was longest.

The second oscillated with a period of 8 s. The guess was that short dips ended the overload, whose receipts then counted as normal. c664a438 removed that and averages the rate over 6 s, but the oscillation remained.
b97d3c36 refuses nobody below 0.8 of the limit, because a gateway's dominant flow could be refused at normal latency, and it leaves migrations out.

| | offered, in capacities | light accounts' p50, p99, s | refused |
| --- | --- | --- | --- |
| c664a438; ten hosts of 2 cores, eight rounds | about 15 | 4.6, 7.9 | 77% |
| b97d3c36; seven operators on four cores of a saturated machine | about 4 | 4.5, 7.7 | 31% |
| The same on the sphere. The machine's load rose sixfold for the last 18 s, before which the slowest upload took 9.2 s | about 5 | 5.3, 13.9 | 48% |

## What stands in the way

- **The onset.** An acknowledgement waits up to 0.9 s for its preseal exactly when the wait is long, so several capacity-seconds are accepted before the first report. Holding them in the gateway's window
  instead needs a window that counts a file until it is sealed.
- **The oscillation**, between about 0.4 and 1.5 times the capacity. Receipts show the rate 3 to 5 s late. In the unit test's model, which has equal files and one queue, there is none, and no later upload takes twice the normal time.
- **Idle sealers.** On separate hosts a fifth of the CPU stayed idle, probably since short queues cannot balance volumes with random holders. The saved bytes were about two thirds of what all free CPU could seal (calculated).
- A gateway with fewer than 32 pending filings refuses nothing. Many of those are limited only by the holders, and that was not measured.
