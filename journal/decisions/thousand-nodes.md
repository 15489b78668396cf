# 1,000 real nodes

## Question

This entry describes protocol version 1, and the simulator before it [charged for CPU and bandwidth](simulator-costs.md).

Do 1,000 real nodes with 600 voters behave as the simulator says through a load swing, the loss of 10% of the operators
and a partition? 200 nodes filled most of a 32-core machine, so this needed several. 63 machines with 8 cores give each
node the half core that it is meant to need. The load was 20,000 uploads a minute, on slow links.

| Case | Figure | Measured | Simulated |
| --- | --- | --- | --- |
| No fault | Receipt p50 and p99 | 81 s, 91 s | 88 s, 107 s |
| | The mean node | 0.16 cores, 231 MiB, 5.8 Mbit/s | |
| 60 operators killed | Slowest upload | 344 s | 376 s |
| Even partition for 60 s | Slowest upload; blocks in the next 180 s | 321 s; 8 | 214 s; 16.5 |

## Load swing and mass failure

They agree. Real receipts were 7 s faster at the median. About 3 s of that is luck in the lottery, whose 62 intervals
averaged 9.6 s. Also, a local network delays only the links between nodes, and the simulator those of clients too.

## Partition

Here the simulator was wrong, and hid a defect. After an even partition of 60 s under load, the first real run made
seven blocks that held 156 deals in all, and the gateways began to refuse uploads.

Every seal record that a co-holder across the partition could not check had caused an audit demand, about 2,500 in all.
An answer has 56 chunk proofs and takes 95 KB, but it had almost no size in the simulator. The answers filled each block
of 32 MiB, in which they went first, and exceeded the size from which the pool refused deals. Reading that code showed
worse: a witness refuses a block that omits an answer near its deadline, so once such answers exceed one block, no block
passes and ledger time never reaches the deadline. A unit test confirmed that stall.

| option | outcome |
| --- | --- |
| Make no demand while many peers are unreachable | Rejected. A receipt could then count a copy that nobody checked. |
| Sample fewer chunks | Rejected. It lowers the odds of catching a faked seal. |
| Let a demander withdraw after a later spot check passes | Not built. It would avoid most answers, but needs a new record and a delay before holders answer. It is the next step. |
| Give answers their own part of the pool and half of a block, and excuse a block whose half is full | Chosen. |

In the second run, each block after the partition held 4,000 to 11,000 deals while the load lasted, and no upload was
refused. The answers still cost 44 Mbit/s and over 1 GiB on the largest node, and blocks came every 20 s for three
minutes. The simulator now counts 95 KB for an answer. It still has no cost for computation or bandwidth, so it recovers
about twice as fast.

The same stall could be reached by floods of demands or of seal records. Answers now precede demands in a block, and
seal records ahead of them are limited to a quarter.
