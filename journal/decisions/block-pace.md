# A block rate that follows the links

## Problem

A receipt needs nine or ten blocks, and version 1 spent 10 s on each, whatever the links allowed. Shorter fixed timers
suit ordinary links (0 to 200 ms), but on slow ones (0 to 2 s) they caused forks and filled the disk with audit answers.

## Budget

Calculated means for ordinary links. The floor is what remains if every message goes directly and nothing waits.

| stage | floor | with 0.75 s blocks |
| --- | --- | --- |
| look-up, upload, and the co-holders' durable acknowledgements | 0.6 s | 0.7 s |
| until the deal's block | 0.2 s | 0.8 s |
| sealing, spot checks, and the block with seals and attestations | 0.7 s | 1.5 s |
| six more blocks | 1.2 s | 4.5 s |
| a certificate on the last of them, and the client's proof | 0.4 s | 0.8 s |
| sum | 3.1 s | 8.3 s |

Twenty real operators had a median of 7.4 s, with the gateway on loopback. The stages were not measured singly.

## What to measure

| signal | verdict |
| --- | --- |
| A block's age on arrival | Rejected on paper. It includes clock skew, and a coalition that grinds makes nearly half of the samples and can date them as it likes |
| A delay in each header, median of the last blocks | Rejected on paper, for the same share of the samples |
| Round trips to connected peers | Rejected on paper. A minority can connect to everybody |
| Round trips to nine voters drawn by weight, reported to the ledger | Built. The weighted median is exact, and a report costs a record only when the delay changes |

## Options

Simulated with `latency --nodes 100 --uploads-per-minute 4000 --blocks 24`, one seed each, without standbys and parity.

| pace | ordinary links, p99 | slow links, p99 | heights reorged on slow links |
| --- | --- | --- | --- |
| fixed at 3 s, the least that slow links bear | 29.9 s | as the next row | |
| lottery mean = median delay (commit 1f01f4b) | 10.9 s, with a tenth of the operators distant | 81 s | 34% |
| the same while 30% report no delay | | 89 s | 52% |
| the same while 30% report 2 s and answer late | 11.9 s | 75 s | 2% |

The wrong guess was that faster blocks always help. The coalition that tried to slow the chain improved the p99, because
the witness timeout was too short for slow links and each fork made holders seal again. The lottery mean is therefore
1.5 times the median delay. With that factor, one `load-swing` seed on 110 nodes had a p99 of 64.6 s and 1.4% reorgs.

With the factor at 1, the pace followed a change to slow links in 22 s and the change back in 14 s. Operators at 200 ms
from everybody got 70% of their share of blocks. With every link at 2 s the p99 was 150 s.

## Waits that made every ticket overdue

Version 1 made a lone upload wait out the idle delay of 30 s. Now a block with batches is exempt from it. All tickets are
then overdue at once, as they are after a wait at the cap, so producers and witnesses count the tickets' delays from the
end of the wait. The slowest of 39 lone uploads took 10.3 s.

A review found that a private batch gave its author nearly every idle block and its reward. Such a block now earns nothing.

## Grinding

The grinder now also computes the challenge that an honest candidate would give, and signs only if it favors the
coalition. With 20% of the weight it got 32.8% of the blocks on ordinary links (worst of four seeds 33.7%) and 30.4% on
slow ones. Junk mining got 19.7% (worst 20.5%).

## Version 3: blocks of 0.45 s

A p99 of 8 s needs blocks of about 0.47 s. The witness timeout T had to stay at 0.5 s, which is two hops at their worst.

| option | outcome |
| --- | --- |
| Minimum delay 300 ms, lottery mean L 150 ms | Rejected on paper. It has the least variance, but a grinding witness uses every ticket that is due within T of the winner. T/L would rise from 2 to 3.3, and 20% of the weight would get 37% of the blocks (calculated) |
| Minimum delay 125 ms, L and T unchanged | Chosen. The minimum delay now ends before most nodes have the tip, so the interval follows the real propagation |

1,000 real nodes made a block every 0.43 s at the peak. Simulated on ordinary links, a grinder with 20% of the weight got 33.2%
of 4,360 blocks, and operators 200 ms from everybody got 79% of their share in 1,023 blocks.

The wrong guess was that slow links would simply gain too. The first simulation of 100 voters there had a p99 of 88 s, where
version 2 had 63 s, and 182 s against 117 s with every link at 2 s. The long minimum delay had hidden the time that
[batches](block-propagation.md#version-3-two-hops) take, and [votes](vote-transport.md#version-3-aggregators) had gained a
hop. After both fixes it was 71 s and 146 s. With batches in the grid, no observers and files of 4 KB, it was 55 s and 137 s.
About 8% of the heights fork on such links, where version 2 had at most 2%. Each figure is one seed.

Holders derived their sealing window from the minimum delay, so it shrank from 400 to 63 ms unnoticed. It now follows L.

## Late replies

With nine targets, 40% of the weight is the majority of 27% of the honest voters' samples. Those voters and the coalition
together outweighed the rest, and blocks slowed from 0.8 to 5.5 s.

| option | outcome |
| --- | --- |
| A larger sample | Against 45% it needs about 180 targets (calculated) |
| Sample only voters that report a low delay | Rejected on paper. The coalition reports zero, fills the sample and still answers late |
| 15 targets, without replies over three times as slow as the fastest third | Chosen. With 45% answering late, simulated blocks took 0.47 s |

This has two prices, both calculated. A coalition that answers just under the cut can still double the interval. And about 26% of the
weight, instead of 37%, can rush the pace if its links to everybody are three times faster than the others'. Rushing
does little harm now that the [witness timeout stretches](overload.md): with the pace forced to its floor on slow links, 34% of
the heights forked, but the simulated p99 was 39 s on 20 nodes.
