# Recovery from a partition

## Problem

On 100 real operators, the uploads from 30 s after an even partition of 60 s had a p99 of 5.9 s, against a target of 5 s. Every stage was slower for as long as the run lasted:
blocks were 0.27 s apart instead of 0.16 s, and reached half of the nodes in 124 ms instead of 64 ms.

## What was tried

| guess | evidence | result |
| --- | --- | --- |
| The mesh does not return to its nearest links | A silent voter that was no neighbor was never probed again, as a unit test shows | A real bug, now fixed. But the simulated median did not change, and 36 real operators had recovered within 20 s without the fix |
| Witnesses lack the batches of candidates | For 40 s after the chain had resumed, one simulated block in 15 came from a later witness. The first one's candidates were incomplete. They named seal batches from the partition, which only one side had, and which applied late | **The cause.** A batch accompanied its candidate only if it was new |

A seal batch that has waited six witness timeouts now accompanies its candidate and its block. Other batches do not, so a backlog of deals causes no further traffic.

## Results

Simulated: `latency --condition partition --nodes 100 --operators 100 --uploads-per-minute 1500 --blocks 14`. The cells have the p50 / p99 of the uploads from 30 s after the partition.

| what accompanies a block | seed 0 | seed 1 |
| --- | --- | --- |
| New batches | 2.5 / 5.2 s | 1.9 / 4.6 s |
| And all old ones | 1.8 / 2.9 s | |
| **And old seal batches**, on a commit with further changes to the pace | 2.0 / 4.3 s | 2.0 / 3.8 s |

The row was not measured again on real processes, so the simulated cause may not be the only one there.

## What stands in the way

If both sides have made blocks, the chain resumes only after the [conflict wait](../../docs/protocol/finality.md#a-round): 24 s with 100 voters, and 32 s with 600. At full size, the target's window then starts before the first block.
