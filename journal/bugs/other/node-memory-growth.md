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

## Four arenas

Seven operators on four busy cores took 3,000 files of 280 KB a minute for 12 s, and one of 72 MB. One run each, in MiB of anonymous memory, all with the periodic call.

| | median node at the end | 62 s later | largest node then | page faults of all nodes |
| --- | --- | --- | --- | --- |
| the default | 103 | 72 | 116 | 314,000 |
| **four arenas** | 60 | 31 | 42 | 194,000 |
| a trim threshold of 256 KiB, no top padding, and an `mmap` threshold of 32 MiB | 47 | 21 | 24 | 1,120,000 |

Servers now use four arenas, or one for four cores if that is more. The last row returns more, but faults six times as often on the upload path. 100 operators then ran with four
arenas on saturated hosts, and a block still reached 90% of them in 0.10 s. No run isolated the cost of the shared locks. A gateway stays at the size of its read cache.
