# Version 5 on short and on slow links

## Question

The rows for one continent and for links of up to 2 s had been measured only under protocol version 4. One machine cannot
answer them, since 100 operators with production sealing need about 30 cores before any headroom.

## Method

100 operators ran on 8 hosts of 8 cores, and 10 gateways on a ninth, with a release build of 318f3195 and the production
profile. The load was 3,333 uploads of 280 KB a minute, which is their share of the peak. Each case ran once, and no run
had a violation. The hosts lost 4% to 7% of their time to other tenants, and single hosts up to 32%.

## Where the time goes

Each stage has its median and its p99, in seconds.

| | Sphere, 50 ms | Independent, 2 s | The same, 10% frozen | Sphere, 2 s |
| --- | --- | --- | --- | --- |
| goal for the p99 | 2.5 | 20 | 35 | 45 |
| seconds of the run, and their receipts | 10 to 60; 2,846 | 20 to 95; 4,107 | 100 to 130; 1,639 | 20 to 100; 4,460 |
| receipt | 1.82; 3.67 | 9.93; 37.90 | 11.34; 26.60 | 23.21; 28.80 |
| transfer | 0.23; 1.11 | 3.77; 4.86 | 4.15; 10.78 | 3.06; 4.14 |
| deal_block | 0.24; 0.53 | 0.54; 1.12 | 0.65; 3.29 | 4.17; 6.66 |
| saved_block | 0.79; 1.82 | 4.60; 35.03 | 5.00; 21.09 | 8.84; 13.63 |
| confirmation | 0.13; 0.61 | 0.00; 0.00 | 0.00; 0.29 | 1.34; 6.51 |
| proof | 0.36; 0.84 | 0.87; 1.25 | 0.95; 1.33 | 5.57; 7.67 |
| slowest receipt | 6.95 | 41.70 | 31.53 | 43.31 |
| a block is adopted by half, 90% and all of the nodes | 0.05; 0.09; 0.20 | 0.14; 0.20; 0.30 | | 1.03; 1.63; 1.91 |
| it is final there | 0.46; 0.52; 0.62 | 1.03; 1.07; 1.16 | | 7.18; 7.26; 7.32 |
| a node's cores, running and waiting for a CPU | 0.34; 1.23 | 0.27; 0.52 | | 0.19; 0.17 |

The limit is 19 messages in sequence at the mean delay: 0.47 s on one continent, and 17.2 s on the slow links. Independent
delays go below it, because blocks and votes take detours over the fastest links.

## What stands in the way

- **One continent misses its goal.** Blocks are 0.16 s apart, so the chain and peer threads take 0.19 core of each node, and threads
  wait 3.6 times as long as they run. The slowest 1% have a mean of 1.4 MB, and nearly all began in seconds 15 to 23. Even
  the median is four times the limit: `Saved` waits 0.5 s for a slot and a block. At 1,000 uploads a minute, the first 78
  uploads had a p99 of 1.9 s.
- **Slow independent links miss theirs through one stall.** The p99 was 12.7, 12.0 and 11.3 s in the three periods of 20 s up
  to second 80. Then 40 uploads of one volume, sent in seconds 90 to 93, waited 35 s for `Saved`. One of its holders was on
  the host that lost 32% of its time, and the freeze at second 110 may have prolonged the wait. The cause is not traced.
  Otherwise the longest steps cross direct links, which take no detour: the transfer, 3.8 s, and an attester's check, 3.4 s.
- The freeze hit holders of two of the four active volumes. The run ended before their repair.

Two further runs, an even partition and the sphere of 200 ms, gave no result: the load's host was still collecting the
previous run's receipts when they began.
