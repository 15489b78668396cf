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

Five operators with one sealing round, links of 0 to 50 ms, 200 accounts with a Zipf distribution, files of 8 KB, and no retries. The gateway shared one core with busy loops, on a busy machine, so its CPU and thus its capacity differed between runs. Each row is one run of 20 to 30 s, and the p99 before it was about 1.5 s.
The runs at 60,000 alternated, and used this command:

```sh
scripts/gateway-overload-test.sh 16 4 --operators 5 --profile production --set seal_rounds=1 --clients 200 --link-delay-ms 50 --client-delay-ms 50 -- \
    --phases 1000:6,60000:20,1000:10 --mean-size 8000 --read-ratio 0 --timeout-intervals 10 --connections 4000
```

| offered a minute | | the gateway's cores | refused | p50, p99 in the overload | p99 after it |
| --- | --- | --- | --- | --- | --- |
| 40,000 | before | 0.24 | 29% | 26, 35 s | 9.2 s |
| 40,000 | now | 0.25 | 22% | 1.7, 2.3 s | 1.3 s |
| 60,000 | before | 0.45; 0.32; 0.44 | 39%; 0; 0 | 22, 37; 2.3, 4.4; 5.3, 9.7 s | 9.5; 1.5; 6.2 s |
| 60,000 | now | 0.33; 0.30; 0.34 | 31%; 0; 18% | 2.1, 4.4; 1.3, 2.0; 1.4, 2.2 s | 1.3 s each |
| 20,000 | before | 0.14 | 45% | 26, 43 s | 3.1 s |
| 20,000 | now | 0.09 | 80% | 13, 33 s | 2.6 s |
| 80,000 | before | 0.31 | 64% | 44, 54 s | all were refused |
| 80,000 | now | 0.11 | 93% | 14, 29 s | 4.2 s |

## What stands in the way

- A refusal costs CPU too. In the runs with a tenth of a core, refusals probably took most of it, since the generator keeps its rate.
- Near the capacity it refuses uploads that would have been saved late: 18% in the third pair, for a p99 of 2.2 instead of 9.7 s.
- The generator's light accounts send up to 2.5 files a second there, and so can have four pending. They had 8%, none and 3% refused, by this limit or by that for the sealers.
- A client that invents a flow for each request is limited only by its account's slots.
- Each of many light flows may keep four uploads pending, whatever the delay.

## Slow holders

With all operators [limited](bandwidth-limit.md) below the load, uploads waited for up to 28 s and none was refused. The cause is the least backlog of 64 uploads, which takes 16 s at four files a second, and minutes for scans.
With 200 accounts at about three times the limit, the sealing wait already had 60% refused. One flow's backlog now also counts from 16 uploads with 16 MiB. The whole backlog does not, since slow scans would then get a filing refused.
Fewer or smaller files still wait, so that an office with a slow uplink can hand over its filings.

## Look-ups

A filing's look-up shared its batches and their queue with a migration's, and once [took most of 32 s](migration-volumes.md#100-operators). A priority in the queue would leave it waiting for one of the 16 running batches, and for a node's answer to 2,048 files.
A migration's look-ups now have batches of their own. A gateway with both kinds may send twice the requests. Only a test shows the separation; its gain was not measured.
