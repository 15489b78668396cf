# Doing less when behind

## Problem

On 600 real operators with saturated CPUs, 75% of the heights forked, and the network had not recovered minutes after the peak.
Reading the engine showed five ways in which lag made more work.

| lag caused | now |
| --- | --- |
| Rank 1 timed out, so the height forked | The wait for a rank stretches with the lag |
| More tickets were overdue when the tip arrived, and each became a candidate | Delays count from at most T before its arrival |
| A block's batches were pulled, and verified again when gossip brought them. If they were final by then, some stayed in the pool for 120 s | A known batch is not verified again, and a final one is dropped |
| Every waiting batch was executed at every tip | It is checked again after 1.25 s, then at intervals of up to 5 s |
| After 6 s without finality, all votes were gossiped for a minute | They are for 8 s, and for a minute only if the stall returns. A lagging or paused node waits longer |

## What to measure

| signal | verdict |
| --- | --- |
| The time to apply a block, fed into the pace | Rejected on paper. Longer intervals make larger blocks |
| The finality lag | Rejected on paper. A quarter of the weight can raise it |
| How long messages wait for the engine | Used. It reacts within a second, but sees only this node. A peer that floods lengthens its own queue, so two voters can raise it to 200 ms at most, and more takes the weighted median |
| The time from a height's first candidate to its block, third lowest of the last eight | Used. It sees the others' lag, and a minority of slow witnesses rarely moves it, but it needs six heights to rise |

Both are local, so nothing outlasts the overload.

## Results

Simulated on ordinary links, one seed each. The changes were not measured singly, nor on real nodes.

| run | during | from 30 s after the end |
| --- | --- | --- |
| `latency --condition overload --nodes 20 --operators 20 --blocks 16 --uploads-per-minute 3000 --file-bytes 8000`: half the needed CPU for 80 s | 6.5% of the heights fork, blocks take 1.0 s, p99 25 s | blocks 0.42 s, p99 7.9 s |
| The same before holders refused uploads by the queue delay, and before other changes to uploads | 9.1%, 3.6 s, 74 s | 0.54 s, 14 s |
| `large-partition --nodes 100 --operators 80 --blocks 7 --uploads-per-minute 300 --max-delay-ms 200` | | block interval 0.97 of normal |
