# Finality and blocks on the sphere

## Problem

On [1,000 real nodes](version-5-at-full-size.md) on the sphere, a block was final 1.06 s after its first adoption, blocks were 0.31 s apart, and the p99 missed its target by 0.4 s.
The guess was that two steps of votes should take 0.45 s, and that the rest is waste.

Each block's arrival times in that run say otherwise. Blocks that came just before a round were final after 0.86 s, and the others up to 0.4 s later.

| part | measured | with direct links and no processing |
| --- | --- | --- |
| the block reaches two thirds of the voters | 0.17 s | 0.12 s |
| the running round ends, on average | 0.20 s | 0.12 s |
| prevotes, precommits and lock votes | 3 × 0.23 s | 0.12 + 0.12 + 0.13 s |
| **sum** | **1.06 s** | **0.61 s** |

The stage `proof` is the same without the lock votes and the block's own way. So no faster push can shorten it: every voter builds the certificate itself, nine in ten within 0.15 s of the first.
A block interval is one link to the next witness and its collection window, which was 0.17 s because it follows the vote step.

## Options

Simulated with `latency --link-model sphere`, one seed each. *Final* counts from a block's timestamp. The switches are in `sphere-finality-switches.patch`, which applies to the commit "Build the simulator's tests as one program".

| 300 voters, 100 blocks | final | blocks apart | burial p50 | messages a second | cores |
| --- | --- | --- | --- | --- | --- |
| before | 1.00 s | 0.248 s | 2.16 s | 1,390 | 0.139 |
| **each vote starts from the voter's row and column** | 0.93 s | 0.248 s | 2.11 s | 1,800 | 0.155 |
| and exchanges every 5 ms instead of 10 | 0.92 s | 0.251 s | 2.11 s | 2,230 | 0.171 |
| and half the pause between rounds, and no window for a score under 0.5 | 0.91 s | 0.231 s | 2.04 s | 1,920 | 0.173 |

| 80 voters with half a core, 450 blocks, votes from the row and column | blocks apart | burial p50; p99 | receipt p50; p99 |
| --- | --- | --- | --- |
| a window of 3/4 of the vote step | 0.243 s | 2.14; 2.55 s | 3.60; 4.12 s |
| none for a score under 0.5 | 0.231 s | 2.03; 2.62 s | 3.55; 4.23 s |
| none for a score under 1 | 0.216 s | 1.93; 2.58 s | 3.45; 4.23 s |
| a window of half the step | 0.215 s | 1.92; 2.41 s | 3.46; 3.97 s |

The window is now half a step and 20 ms. That lies between the first and the last row on the sphere, and leaves fast independent links as they were, where upload tickets need those milliseconds.
It was not simulated by itself. A [grinder](grinding.md#the-contents-of-a-block) gets 30.8% ± 0.5 with it, and 30.1% ± 0.4 before.

Votes start from the row and column only while the vote step exceeds the link delay, so independent links pay nothing. They travel as floods, which share a verification, but wait for the signing mark.

| rejected on paper | reason |
| --- | --- |
| A few collectors that send quorums back | The way to a collector alone takes the 0.12 s of a direct step, and the way back 0.1 s more |
| Every vote directly to every voter | 11,000 messages a second on each node |
| More prompt tickets, so that one is nearer | A grinder got 37% with four |

## What stands in the way

- None of this has run on real nodes at full size. The expected gain is 0.2 to 0.4 s for 0.02 to 0.05 core, since a real hop costs more than a simulated one.
- A block needs two links, and its certificate three more and half a round. With direct links and no processing, burial would still take 1.4 s (calculated).
- Rounds cannot overlap in GRANDPA: a prevote needs the estimate of the round before it.
