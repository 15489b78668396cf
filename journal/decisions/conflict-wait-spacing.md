# Spacing out the blocks of a conflict wait

## Problem

With 30% of 100 real operators frozen, the p99 was 78 s. No lock quorum exists then, so each block takes the [conflict wait](lock-votes.md) of 2Δ, which is 24 s there. The simulator gave 78.2 s too.

That is three waits. The cap lets six blocks through in each, and they took 0.8 s, which is less than a deal needs for its seals and attestations. So an upload waited once for its deal's block, once for the block of `Saved`,
and once for the finality of that.

## Options

| option | outcome |
| --- | --- |
| A wait of Δ | Enough between two nodes that both wait. But a voter may lock on a rival until it hears of this certificate, and its own then needs another Δ to come back |
| Counting the lock votes of 70% | They overlap a rival lock quorum in 45% of the weight, and the promise holds up to half |
| A smaller Δ, from the grid's two hops | It assumes that an adversary cannot choose its places in the grid, which follow the order of registration |
| Keeping some of the six blocks in reserve | Four are in flight without any fault, and the missing locks show only after a second |
| **Spacing the blocks out while the last final block lacks a lock quorum** | Chosen. No safety argument reads the pace, and the first lock quorum ends it |

Producers wait as well as witnesses. Otherwise a block would lack what arrived during its spacing.

## Result

Simulated with `latency --nodes 100 --operators 100 --blocks 10 --uploads-per-minute 300 --condition frozen --fault-fraction 0.3`, one seed each, for the uploads from 10 s before the freeze to 20 s after.

| spacing | p50 | p99 |
| --- | --- | --- |
| none | 39.9 s | 78.2 s |
| two round trips, 0.75 s | 41.8 s | 55.5 s |
| **four round trips, 1.5 s** | 43.5 s | **57.5 s** |
| a sixth of the wait, 4 s | 48.2 s | 62.4 s |

Four were chosen because real holders need 2.8 s for `Saved` at the p99. On 100 real operators that shared 16 busy cores, with 2,000 files of 16 KB a minute, one run had a p99 of 63 s
and a slowest upload of 65 s. The earlier 78 s came from eight hosts and files of 280 KB.

With 20 operators the slowest upload took 52 s instead of 65 s, and with ten 53 s instead of 54 s, which is still three of their waits of 16 s. The probable cause is that seven operators cannot replace released volumes at once.

## What stands in the way

An upload that arrives just after the freeze finds the cap reached. It needs one wait for room and one for its own block: 48 s with 100 voters, and 64 s with 600.
