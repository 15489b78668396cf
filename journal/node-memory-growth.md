# One node's memory kept growing (open)

Found by a load test on 1,000 nodes.

- **Symptom.** The largest node had 599 MiB, against a mean of 172, and was still growing.
- **Cause.** Unknown. No later run has checked it.
- **Fix.** None attempted.
- **Test.** No deterministic one.

## Memory after a burst

A node now calls `malloc_trim` every 30 s. Seven operators took 3,000 files of 280 KB a minute for 15 s, and two of 72 MB. One run each, in MiB of the median node.

| | at the end | 40 s later | page faults of all nodes |
| --- | --- | --- | --- |
| commit 90ee085 | 230 | 230 | 478,000 |
| with the periodic call, from 31 at the start | 252 | 165 | 595,000 |
| that, and `MALLOC_TRIM_THRESHOLD_` of 1 MiB with an `mmap` threshold of 16 MiB | 147 | 105 | 1,434,000 |
| that call, and `MALLOC_ARENA_MAX=2` | 124 | 84 | 304,000 |

In another run the call freed only 10 of 169 MiB, so **most of a burst's memory still stays**. The likely cause is that the call does not shrink the tops of
the threads' arenas, and a node has dozens of threads. Two arenas look best, but a sealing thread of low priority could then hold the lock that the consensus
thread needs. That has to be measured on hosts that are short of CPU before it becomes the default.
