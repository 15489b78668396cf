# A gateway that is short of CPU

## Problem

A gateway that got more uploads than its CPU could handle accepted nearly all of them for 10 to 20 s, and gave almost no receipts meanwhile. Every step of an upload is a task, and ready tasks run in order of arrival.
With thousands pending, each step waited for seconds, and look-ups took 30 s. Without deliveries and new final blocks, the [send queue](gateway-overload.md) took the network for paused, and then accepts all that the fixed limits allow.
The holders had little to do, so their sealing wait showed nothing. The profile was flat.

## Options

| option | verdict |
| --- | --- |
| Tell a pause from a stalled gateway, and keep the limit on the waiting time | Not built. That limit needs 3 s to measure a rate, and then keeps 10 s of backlog in front of every step |
| Feed the delay to the shares of the [sealing overload](gateway-overload.md#the-sealing-wait) | Not built. They leave migrations out, and refuse light accounts too |
| A runtime of its own for accepted uploads | Not built. It would protect them from any flood of requests, but adds a change of threads to every upload |
| **Refuse the flows with the most pending uploads while tasks wait for their turn** | Chosen |

A probe measures the wait in the runtime's shared queue, which is the one that grows. It runs only while 256 uploads are pending, so a stalled machine alone refuses nothing, and a flow with fewer than four is never refused.
An overload starts at 400 ms, which a burst that the gateway finishes in a few seconds does not reach. The delay is then held at 50 ms: a flow's share is the mean count of pending uploads, times 50 ms, divided by the delay.

## Results

Five operators with one sealing round, links of 0 to 50 ms, 200 accounts with a Zipf distribution, files of 8 KB, and no retries. The gateway shared one core with a busy loop, on a saturated machine, so its CPU differed between runs. One run each.

| offered a minute | | the gateway's cores | p50, p99 in the overload | p99 after it |
| --- | --- | --- | --- | --- |
| 40,000 | before | 0.24 | 26, 35 s | 9.2 s |
| 40,000 | now | 0.25 | 1.7, 2.3 s | 1.3 s |
| 80,000 | before | 0.31 | 44, 54 s | all were refused |
| 80,000 | now | 0.11 | 14, 29 s | 4.2 s |

## What stands in the way

- A refusal costs CPU too. In the last row the refusals probably took most of what the gateway had, since the generator ignores `Retry-After`.
- Each of many light flows may keep four uploads pending, whatever the delay.

## Slow holders

With all operators [limited](bandwidth-limit.md) below the load, uploads waited for up to 28 s and none was refused. The cause is the least backlog of 64 uploads, which takes 16 s at four files a second, and minutes for scans.
With 200 accounts at about three times the limit, the sealing wait already had 60% refused. One flow's backlog now also counts from 16 uploads with 16 MiB. The whole backlog does not, since slow scans would then get a filing refused.
Fewer or smaller files still wait, so that an office with a slow uplink can hand over its filings.

## Look-ups

A filing's look-up shared its batches and their queue with a migration's, and once [took most of 32 s](migration-volumes.md#100-operators). A priority in the queue would leave it waiting for one of the 16 running batches, and for a node's answer to 2,048 files.
A migration's look-ups now have batches of their own. A gateway with both kinds may send twice the requests. Only a test shows the separation; its gain was not measured.
