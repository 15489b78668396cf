# The simulator

## Problem

The failures that matter (a power loss between a write and its message, a partition during a handover) are too rare to
meet on real processes, and 1,000 nodes do not fit on one machine. All figures here are simulated, except CPU times,
which were measured on a shared 8-core machine.

## Decisions

**Drive the shipped engine.** A separate model of the protocol would test the model. The engine's expensive functions
go through one trait, so the simulator computes each block once and replaces signatures without a switch in the node.

**Real tickets, but few.** Made-up ticket hashes would bypass the ledger's ticket check, and sealing the production
number (up to 8,448 chunks per operator and block) is far too slow. Odds do not depend on the ticket count, so the
simulator sets it to three and really seals those. Files are zeros, so no bytes are stored. The replica root commits to
the ticket leaf only.

**Everything else is an actor.** Holders, clients, faults, checks and adversaries implement one trait. The checks
compare the ledger with what the modelled disks hold, and derive each winning ticket again.

**Votes in bulk above 100 nodes.** One round at 600 voters is 720,000 deliveries. They arrive by precomputed shortest
gossip paths, merged per 250 ms tick, which adds up to one tick to their delay. Blocks, candidates and certificates still
travel hop by hop, because whether a node forwards them depends on its verdict.

## Speed at 1,000 nodes

The aim was 1,000 blocks in a few minutes, and it was missed. The estimate of 0.5 s per block assumed warm caches, but
the thousand engines' state is over a gigabyte and each delivery touches another engine.

| `load-swing --blocks 10`, about 39 blocks with the start-up, one core | CPU time |
| --- | --- |
| development profile | 168 s |
| release profile | 152 s |
| with mimalloc, votes counted only from a quorum on, and no retries in healthy rounds | 84 s |

The last three changes were timed only together. The remaining profile is flat. Running all engines in parallel time
windows would round every link delay and leave about a fifth of the work serial, so seeds run in parallel instead and
their samples are pooled: 1,295 blocks took 10 minutes on a busy 32-core machine.

## What it found

| finding | evidence | change |
| --- | --- | --- |
| Finality's waits assumed that gossip takes one link delay. | Retries in healthy rounds at 1,000 nodes. | See `journal/decisions/finality.md`. |
| Honest replacements missed their deadlines. A deadline allows for the backlog assigned before it, but repairs ran in order of volume id. | `mass-failure` with 60 operators: 21 and 12 late cancellations in two seeds. At full size `repair_s` was 907 and 1,304, above the 900 allowed. | Repairs run in order of deadline. With 60 operators: no late cancellation, and 883 and 886 s became 875 and 876 s. At full size, 1,304 s became 887 s. The slack came later; see `journal/decisions/repair-deadlines.md`. |
| A partition moves weight. Operators that are cut off for longer than the audit deadline are replaced, and a replaced founder loses its starting weight. | `double-signing --seed 170`: a coalition with 32.3% rose to 33.33337% and certified rival blocks. Every honest node halted, and none disagreed. | See `journal/decisions/founder-weight.md`. |
| The same in a network of four: three voters are left, and one more failure stops finality. | `random-faults --seed 434` at the time. | The scenario had stopped an operator that was about to hold a third of the weight. Its choice now discounts weight that is about to lapse. |
| Junk excluded some operators from assignment. | `junk-mining`: 22.2% of the weight. | See `journal/decisions/volumes.md`. |
| A checkpoint protected only snapshots. A node with a checkpoint and an empty disk finalized the blocks of a fork that former founders certified. | `old-keys`: 4 of 4 seeds violated `agreement`. | If a third of the node's voters have left by the checkpoint, it accepts only a snapshot that the checkpoint verifies. |
| The chain stopped for good when all voters left at once: they had handed over their copies, and the newcomers had no weight yet. | The setup of `old-keys` stopped at height 21. | A leaving operator keeps its last copy. Releasing it as soon as one newcomer had tickets stopped at height 48, because a tiny weight makes a very late ticket; the newcomers now need a third. |
| A partition caused an audit demand for every copy checked on the other side, and every node pooled them all. | Three seeds of `mass-failure-reorgs` ran out of 30 GB. | Two such demands per operator and tip. With 150 nodes, 1.39 GB and 126 s of CPU became 0.35 GB and 52 s (measured). |
| Deals whose three holders all vanish after a seal record get no receipt. | One `mass-failure` seed: 6 deals. | None in the system, which keeps them for a holder's return. The check counts them apart. |

The mutation runs show that the checks can fail. Without the cap of k blocks, 7 of 12 seeds fail; without the durable
write before a signature, 9 of 12; without the check that a ticket is sealed, 4 of 4. The simulator reads no bytes, so a
test of the client catches the missing verification of reads.

## Grinding

The grinder wins about 30% of the blocks with 20% of the weight. A model without network delay gives 40%; its attacker
also hides its witnesses' output on honest blocks, which this one does not. So the figure shows that the attack works,
not that it can do no better.

As first witness, the grinder waits for its own ticket. The attempt to lower its share stopped a late block of rank 0 from
displacing a block of rank 1: a tie went to the lower sum of timestamp and rank × `witness_timeout`.

| tie-break | highest block share of four seeds | heights reorged |
| --- | --- | --- |
| lower rank | 30.5% | 2.5% |
| lower timestamp plus rank delay | 30.8% | 1.4% |

One seed varies by about 1.5 points, so there is no gain. The likely reason is that the finality votes already settle a height a few seconds after its first block. Most of the
grinder's blocks come within the 4 s for which the second witness must wait anyway. Only a shorter `witness_timeout`
would take those away, and it cannot go below the round trip. The rule was removed, also because it
rewards an early timestamp after a stall.

## Backdating

After a ten-minute stall, a private chain of 3 of 10 operators, built at the end of the stall with timestamps from its
start, became final in 9 of 100 seeds with the tie-break by rank, and in 7 of 100 with that by timestamp. The first 16 seeds had
suggested a cure (2 against 0). The hold-back delays such a chain by about a minute, but a stalled network leaves it that
time. To a node, it looks like the chain of the other side of the partition, which also arrives late with old
timestamps. Preferring the chain that arrived first would keep two sides at the cap apart forever, so this is documented
as a limit.

## The time of its tests

Seven test programs ran one after another, and each waited for its longest test: about 700 s on 32 cores. They are now one program, with mimalloc, which saves a tenth of a run's CPU time by its profile.
That alone made the runs with parallel steps slower, because each step waited in the shared thread pool behind whole seeds of other tests. So each test has a pool of its own for its seeds, and
repeated runs of one test overlap. The total was not timed on an idle machine. The mass failures are now the longest tests, and their profile is flat.

## Simulated results of earlier versions

These are from several commits of **version 3**. *Ordinary* links have delays of 0 to 200 ms.

| scenario | sample | result |
| --- | --- | --- |
| `latency --condition slowing --attacker-weight 0.45` | | Blocks take 0.47 s |
| `latency --condition overload`, 20 nodes | 1 seed | 6.5% of the heights fork and the p99 is 25 s. From 30 s after the overload it is 7.9 s |

In `dishonest-holders`, 10 of 40 operators cheat for 15 minutes at 4,000 uploads a minute. The last column is the part of the bytes in
volumes that only the coalition holds, whose limit is 5%. The target for the last five minutes is 25 s.

| `--strategies` | seeds | receipt p99 in the last five minutes | in the whole run | the coalition's bytes |
| --- | --- | --- | --- | --- |
| `never-attest` | 2 | 23.2 s | 50.7 s | 0% |
| `never-acknowledge` | 2 | 10.5 s | 28.9 s | 1.7% |
| `ignore-uploads` | 1 | 8.3 s | 32.9 s | 1.6% |
| `drop-uploads` | 1 | 12.5 s | 41.8 s | 1.7% |
| `drop-most-uploads` | 1 | 17.6 s | | |

These sweeps were last run on **version 2**, without standbys and parity.

| scenario | seeds | result |
| --- | --- | --- |
| `double-signing` | 60 | No disagreement |
| `double-signing --attacker-weight 0.49 --min-delay-ms 2000` | 300 | No disagreement; 93% halt |
| `weight-shift`, with 10 and with 8 of 31 founders | 6 each | The coalition reaches 37.0% and halts three seeds; it reaches 29.6% and halts none. No disagreement |
| `dishonest-holders --strategies omit-chunks --attacker-weight 0.33 --nodes 13` | 1,000 | No false receipt. Version 1 fails 18 of 20 |
| `backdating` | 16 | No receipt is backdated. Version 1 passes too, so only the ledger's tests show the difference |
| `junk-mining` | | 20% of the weight gets 19.7% of the blocks, and 20.5% in the worst seed. The limit is 22% |

Each attack figure is for one strategy, and is no upper bound. In `old-keys`, the node that has neither its disk nor a
checkpoint follows the founders' fork, and is not checked.

These were run only on **version 1**. The figures of plain EPoW are from one seed, except for `partition`.

| scenario | figure | version 1 | plain EPoW |
| --- | --- | --- | --- |
| `load-swing` | receipt p99; heights reorged | 107 s; 0% | 328 s; 30% |
| `partition` | seeds with a violation | 0 of 10,000 | 75 of 100 |
| `junk-mining`; `grinding` | block share of 20% of the weight | 19.4%; 30.3% | 86%; 98% |
| `small-identities` | share of the copies of 20% of the capacity | 23.0% | |
| `old-keys` | seeds with a violation | 0 of 500 | |

The baseline has the same links and gossip but no ledger. Every sealed byte is work against one global target, which
ASERT steers with a half-life of 24 blocks, and nodes follow the chain with the most work. Its junk miner seals at the
ordinary rate, and its grinder ten times as fast.
