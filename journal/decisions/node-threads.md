# The cost of following the ledger

## Problem

One node, fed the traffic of 600 operators at 40,000 uploads a minute, may use half a core, 1 GiB and 20 Mbit/s. The
first release used 0.69 cores and 19.4 Mbit/s in `cargo bench -p zinvault --bench scale`, without audit answers.

## What the profiles said

The guess was that signatures dominate, and the plan was to verify many batches in one multiscalar multiplication.
Curve arithmetic took 12 to 16%, and the kernel a third, mostly in task switches. On a virtual machine each wake-up of
an idle core is expensive, and the woken thread finds cold caches. So every change below removes wake-ups.

## Changes

Measured on two 8-core machines, one run of six blocks on each, with 5,750 batches a block. Each row adds to the last.

| change | cores | Mbit/s out |
| --- | --- | --- |
| first release: batches are verified in groups 25 ms apart, but relayed one by one | 0.635, 0.618 | 14.7 |
| votes are grouped too, groups are 50 ms apart, and a group's verdicts are reported together | 0.530, 0.545 | 14.7 |
| the frames of one poll share a Noise message and a system call (Yamux flushes after each frame) | 0.526, 0.528 | 14.3 |
| all connections run on one thread of their own | 0.393, 0.403 | 14.3 |
| link-time optimization with one code generation unit (not kept) | 0.383, 0.375 | 14.3 |

The last two binaries also have unrelated changes to storage and sealing, which this benchmark hardly uses.

The single thread was the surprise. On a runtime with several workers, a task that wakes another also wakes a second
worker, which finds nothing to steal. Futex calls were 17% of the profile. The price is that one core does all of a
node's transport encryption, which limits a repair to about 850 MB/s (calculated), twenty times what the deadline needs.

Joining frames was expected to gain the most, and gained 2%: the benchmark's neighbors send each message on its own,
so only the node's output is joined. Real neighbors relay in groups.

Link-time optimization gains 5%, but its build took 9 minutes on a busy machine, against about 2.

mimalloc was tried because the allocator led the profile. The benchmark used 0.480 cores with it and 0.472 without,
and 349 MiB instead of 268. A gateway's memory rose from 197 to 463 MiB. It was removed.

The engine and the disk have separate threads. With one, each sync before a vote would stop the relaying of all gossip.

## The benchmark was out of date

It gave each operator 40 batches a block, although the node had since been limited to 3. It now calls the node's own
function, which gives 2,300 batches a block. It also lacked audit answers (1.25 MB a block) and candidates, and has
them now. On that workload the first release uses 0.59 cores and 16.8 Mbit/s, so the bandwidth was not lowered by any
change to the node.

## Version 3

- Batches are now verified on the driver's thread, all of a group in one multiplication. The engine knows which it has already,
  and the two hand-offs to other threads are gone. Groups are 25 ms apart.
- Candidates, batches and pings no longer queue behind the syncs of votes. The syncs themselves stay: they took 2 ms a vote on
  one of 1,000 real nodes.
- mimalloc was tried again, because the allocator had 15% of the profile of those nodes. It was removed again: the gateway of
  1,000 nodes had 5 GB resident with it and 337 threads, against 1.8 GB with glibc (measured).
- Hashing the voter set and sorting the delay reports in every block were suspects. Neither is among the profile's leading
  entries, so they are unchanged. Curve arithmetic leads with 25%.
