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

## What stands in the way

**The onset.** Every run accepted nearly all uploads of the first 12 s, and their waits set the p99. Two guesses were wrong: neither a shorter average nor a stricter test for a pause changed that.
The likely cause is that holders acknowledge what they *declare* they can seal until a sealer is late, which here was several times their real rate. The gateway sees those acknowledgements
as its rate, and the accepted files sit in the ordinary volumes and lanes, ahead of the light accounts. A holder that measures its own sealing rate would bound that.
