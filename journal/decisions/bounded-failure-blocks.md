# Failure blocks of bounded length

## The problem

Version 4 rewrites every volume of a failed operator twice: when its heartbeat is 30 s late, and at its suspension. At 400,000 volumes the
slowest block took 0.35 s with 60 failed operators and 0.42 s with 120, near the witness timeout. The cost is about 60 us for each volume and has no
hot spot ([aged-archive.md](aged-archive.md#failure-blocks-what-failed)), so a block had to write fewer.

## Options

| Option | Result |
| --- | --- |
| Derive a copy's status from its operator, and never store it | No visit at all, but every method of a volume would need the state, and so would each index of requests and counts. Rejected on paper |
| A queue of operators, each with a cursor | A volume with two failed holders is visited twice, and an operator that keeps changing holds up those behind it. Rejected on paper |
| One cursor that circles the volume ids for all operators (chosen) | One visit for each volume, in dense order, so that neighbors share Merkle paths and parity groups. A new change only moves that operator's end to one lap ahead |

A visit is the ordinary reconciliation, which reads each operator's current standing. So the order of suspension, return and visit does not matter,
and a volume that a record touches is right at once. Volumes with uploads are reconciled in the block of the change, which is why no receipt can
name a suspended operator. A client cannot tell whether a closed volume has had its visit, so a file's status also reads its operators, beside its probe of the bytes.

## What else had to be bounded

Bounding the sweep alone would have moved the spike. A late visit dates the suspension back to the operator's, or it would lengthen the grace period. The grace periods of
about 40,000 volumes with finished replacements then end in one block. Timers of closed volumes and expiries therefore share the sweep's limit. They take turns
from a cursor, because some stay due after a visit. Assignment was limited to 1,024 a block, which took up to 74 ms, and now has half of the limit.

The limit is 500 visits for each second of the block's duration, so that faster blocks do not shrink it. It is at least 128 up to 65,536 volumes, so that a small archive behaves as before, and otherwise 32.

## Results

`cargo bench -p zinvault-ledger --bench aged -- 400000`, on four cores of a machine with a load average of 50 to 300. Each row is one run.

| Version | Failed operators | Median | p99 | Slowest block | Most CPU in a block |
| --- | --- | --- | --- | --- | --- |
| 4 | 60 | 17 ms | 311 ms | 351 ms | 470 ms |
| 4 | 120 | 18 ms | 376 ms | 420 ms | 505 ms |
| 5 | 60 | 33 ms | 52 ms | 73 ms | 58 ms |
| 5, on a busier machine and with placement by owners | 60 | 35 ms | 77 ms | 136 ms | 87 ms |
| 5, likewise | 120 | 23 ms | 40 ms | 73 ms | 83 ms |

**The target of 30 ms is missed.** The versions' workloads differ. The rows of version 4 cover five minutes of blocks of 500 ms, with repairs at 48 MiB/s. Version 5 would refuse
uploads at that rate, so its rows have 320 MB/s and blocks of 250 ms, for the whole repair or 30 minutes. With 120 failed operators the archive is then above its limit, so
uploads end at their suspension, and 96% of the copies are replaced in those 30 minutes.

The guess was that the sweep would dominate. It does not: blocks still take about 30 ms after it has ended, because the survivors record 160 copies a second and each is assigned,
recorded and attested. The profile is flat, with a quarter in the allocator, a sixth in the index and the operators' sums, and a tenth each in assignment and hashing. Only fewer or cheaper writes for
each repair would reach the target.

## A second attempt

Each row is one run with 60 failed operators, on a machine with a load average of 30 to 250. The CPU time is that of the whole repair, and varies by about a tenth between runs.

| Change | Blocks | Median | Slowest | CPU |
| --- | --- | --- | --- | --- |
| None | 250 ms | 31, 32 ms | 61, 84 ms | 107, 109 s |
| glibc without fast bins; also with a larger thread cache | 250 ms | 33; 33 ms | 66; 68 ms | 113; 112 s |
| glibc with huge pages | 250 ms | 23 ms | 51 ms | 77 s |
| No group check while the holders stay the same, and a median by selection (chosen; not measured apart) | 250 ms | 27, 30 ms | 195, 73 ms | 87, 99 s |
| The same at the pace of ordinary links, with the lower minimum of visits and a quarter fewer deals | 140 ms | 18, 18 ms | 228, 51 ms | 98, 109 s |
| That with huge pages | 140 ms | 13 ms | 45 ms | 77 s |

The blocks of 195 and 228 ms shared their core with a network, and had at most 73 and 43 ms of CPU. **The target is still missed**, and 120 failed operators were not run again.

The allocator's share was a wrong lead: its options changed nothing, while huge pages took off over a quarter. A block waits for memory, since each copied node of a shared tree touches the reference counts of up to 16 cold children.
Huge pages can only be set in the environment, and their cost in a node's memory is not measured, so they are off. The rest needs an index that is edited in place.

## What it costs

A volume with one copy left is first in the repair queue only once the sweep has reached it: up to four minutes after the first late heartbeat, with 60 failed
operators. The sweep runs three times as fast as the survivors repair, so no sealer waits for it.
