# Blocks for distant operators

## Problem

An operator that is 200 ms from everybody learns a challenge 200 ms after its block is signed, and its candidate arrives 200 ms later. [Version 5's witness](self-clocked-blocks.md) has chosen
after 140 ms. Version 4's exponential intervals gave such operators 42% of their share of the blocks, and version 5 at first 15% to 31%, depending on the network's size.

A ticket is bound to its parent, so every block of such an operator takes 400 ms. The only choice is at which heights to wait. Nobody knows in advance who has the best ticket.

## Options

| option | outcome |
| --- | --- |
| A longer window at every height | 260 ms more for each block, and 1.8 s for a receipt (calculated) |
| The same at random heights | 42% needs three heights in ten: 80 ms for each block (calculated) |
| Heights that belong to the distant voters alone | Exact shares, but a declared delay would buy heights without rivals, and a lone distant voter would be a known leader |
| Better odds for those who have won too little | Difficulty would be learned from the past, and a coalition could save up for a series of blocks |
| Learning the wait from candidates that came too late | On the sphere half of all candidates are late, equally for everybody, so it would wait for nothing. A node also sees only one in twelve of them |
| **Waiting where the best known score is high** | Chosen. The chance that a distant voter beats a score is proportional to that score, so 14% of the heights have 41% of its wins |

The voters' delay reports already say whether anybody is distant. Without such a report nothing changes, and the ledger needs no rule.

## Result

Simulated with `latency --condition distant --uploads-per-minute 100`. *Burial* is the time until the sixth block above a deal is certified. Errors are standard errors over seeds.

| 60 operators, 6 of them distant | seeds; blocks | part of their share | block interval | burial p50; p99 |
| --- | --- | --- | --- | --- |
| version 4 | 2; 3,080 | 54% ± 9 | 0.39 s | 2.43; 4.01 s |
| version 5 without the wait | 2; 2,840 | 22% | 0.172 s | 1.24; 2.18 s |
| waiting at 14% of the heights | 6; 7,601 | 40% ± 2 | 0.198 s | 1.37; 2.38 s |
| **waiting at 18%** | 8; 9,684 | **49% ± 2** | 0.210 s | 1.44; 2.72 s |

So a network with a distant tenth pays about 0.2 s for each receipt and 0.5 s at the p99, and any other network nothing. Version 4's 42% came from another network, and its two seeds here differ widely.

With 30 operators and about 2,000 blocks each, scores above 2.2, 1.9 and 1.5 gave 48%, 57% and 49% instead of 31%, with blocks of 0.193, 0.202 and 0.233 s instead of 0.176 s. Those shares are within each other's noise.

## What failed

- **A fixed threshold of 2** from 1% of the weight on. It fell short of version 4, and a review showed that 1% of the weight could add half a second to one height in seven by a false report.
  The share of the heights is now 1.8 times the distant weight. A liar thus costs at most 1.8 times what its silence as a witness does, and at most 90 ms a block (calculated).
- **The test of this issue had one distant operator among 18**, and expected 8% of the blocks for 5.6% of the weight.

## What stands in the way

A smaller distant group gets less than these figures, since fewer heights wait for it: about a third of its share at 5% of the weight (calculated). A voter above 250 ms, or in a network whose median
is above 150 ms, is not waited for. The whole share costs the full 400 ms at every height.
