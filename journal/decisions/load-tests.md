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

Those 200 nodes used 23 cores, so [1,000 nodes](thousand-nodes.md) needed several machines.

## Against the baseline at 200,000 a minute

Three alternating runs of 120 s for each side, on 32 cores without AVX-512, with refused uploads not sent again
(measured). The later commit is 6043de5, which has all changes of [the node's threads](node-threads.md).

| | baseline | later |
| --- | --- | --- |
| receipts, of 400,000 offered | 257,600; 234,200; 237,400 | 255,400; 248,500; 223,000 |
| receipt p50 | 100; 102; 98 s | 89; 92; 95 s |
| receipt p99 | 154; 158; 170 s | 190; 176; 177 s |
| read p99 | 3.3; 3.7; 1.1 s | 0.4; 0.2; 1.0 s |
| mean block interval | 11.1; 10.7; 10.7 s | 10.2; 10.4; 10.4 s |
| CPU time of the machine | 3,888; 4,147; 3,607 s | 3,779; 3,673; 3,483 s |

Each side ran its own load generator, and the later one times reads on separate threads.

Throughput did not change: at high rates batches are full, so the cost of a message hardly matters. This processor seals
about 19 MB/s a core, so the offered rate needs 17 cores for sealing alone. The tail of the accepted uploads got worse.
A likely cause is that an upload which operators refuse backs off for up to a block, while newer ones try at once.
Holding a send permit during the back-off would keep the order, but would let one throttled account occupy all permits,
so it was not built.

## Overload

The first overload run showed no refusals and 420,000 timeouts. On a saturated machine the gateway took about a second to
accept an upload, so the generator's 1,024 connections offered only a third of the planned rate, and the rest expired
unsent. With 12,000 connections the generator ran out of file descriptors. 4,000 work.

## Further measurements

Measured on version 3, on 32 cores without AVX-512 IFMA and on disk, in one short run unless a row says otherwise.

| Case | Result | Target |
| --- | --- | --- |
| 200,000 uploads of 32 KB offered a minute; 20 operators, one sealing round | 106,000 receipts a minute, p99 21.8 s | All, at 20 s: **missed** |
| Total CPU for each unit of sealing CPU; 280 KB, four rounds, 2,500 a minute | 1.25 | 1.5 |
| Verified read of 280 KB during 10,000 uploads a minute | p50 6 ms, p99 66 ms | 25 ms: **missed** |
| Four times the sealing capacity; ten operators that declare eight times their real rate (simulated, version 4) | No deal is released, and the last receipt takes 223 s | 90% of the capacity: not measured |
| `put` and the gateway over 1, 10 and 100 Mbit/s with 50 ms of delay ([method](flow-control.md)) | 96% to 100% of the link; at most 1.04 bytes sent for each byte saved (34ce80a, all 18 cases) | 85%; 1.1 |

These single runs are of version 1. They had one sealing round, and 10 s blocks except for the reads.

| Case | Result |
| --- | --- |
| Highest rate with a p99 under 100 s: 20 operators on 32 cores with AVX-512 IFMA, mostly on a memory file system | 344,000 uploads a minute |
| 200,000 offered a minute without AVX-512, on disk (three runs) | 111,000 to 128,000 saved a minute; p99 176 to 190 s, where `baseline` had 154 to 170 s |
| 30 minutes at 20,000 a minute, with 2 of 20 operators killed | p99 114 s; slowest upload 359 s |
| Power loss of 40 operators under that load | Ready in 7 s. All 11,857 receipts held, and the other 25,090 accepted uploads got theirs |
| Joining a chain of 100,000 blocks (`cargo bench -p zinvault --bench scale`) | 22 s |
| `large-file 1024`: 1 GiB, on 8 cores | Verified read at 1,280 MB/s; no process above 80 MiB |
