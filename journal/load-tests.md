# Load tests and the baseline

## Baseline

The tag `baseline` is commit ce4c05d. A commit shortly before it passed the tests of sizes, partitions, restarts and bad input, but
failed both load tests: a node panicked when its chain thread sent the first message on a new connection, outside the
async runtime. The race showed only on an overloaded machine. At the baseline, ten operators took 10,024 uploads at
2,000 a minute with no violation (measured).

The vector kernels were written before the first cluster ran, so the baseline has them, and their gain is in
[their own entry](sealing-kernels.md). No later change has a measured gain in throughput. One run each on 32 cores:

| Offered a minute | Baseline: receipts a minute, p99 | With bounded batch gossip |
| --- | --- | --- |
| 100,000 | 99,700, 83.5 s | 89,600, 92.5 s |
| 200,000 | 136,500, over 137 s | 142,500, over 146 s |

A minute of load spans too few blocks to tell these apart.

## Waiting for 30,000 receipts

At 20,000 uploads a minute, more uploads are pending than one process has ports. The generator could poll each one,
which adds load and delay, or use a private batch route, which would not measure the public API. Instead the oldest
1,024 hold a long poll and the rest queue behind them. That can only add to the measured time. It also makes each
block's receipts arrive in a burst, which probably explains a read p99 of 0.2 to 0.6 s under load, against 3.5 ms alone.

## Profile

The guess was that sealing and signatures dominate. With 20 nodes at 20,000 files of 6 KB a minute, the sealing threads
used 2% of the nodes' CPU time, the engine threads 11% and the async runtime 84%, a third of that in the kernel
(measured). The largest user function was the allocator. Fewer and larger gossip messages are the next step.

## 200 nodes

The first run with 20 operators killed kept its data in memory, and the kernel ended the gateway and the generator for
lack of it, at 80,292 of 80,558 receipts. The run was repeated on disk.

## Open question

Do 1,000 real nodes with 600 voters behave as the simulator says? It gives a receipt p50 of 87 s and a p99 of 104 s;
200 real nodes over the same delays gave 82 s and 94 s in a much shorter run. Those 200 used 23 cores, so the answer
needs several machines, and a tool that places one network on them. That tool does not exist yet.
