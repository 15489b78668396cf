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
| Finality's waits assumed that gossip takes one link delay. | Retries in healthy rounds at 1,000 nodes. | See `journal/finality.md`. |
| Honest replacements missed their deadlines. A deadline allows for the backlog assigned before it, but repairs ran in order of volume id. | `mass-failure` with 60 operators: 21 and 12 late cancellations in two seeds. At full size `repair_s` was 907 and 1,304, above the 900 allowed. | Repairs run in order of deadline. With 60 operators: no late cancellation, and 883 and 886 s became 875 and 876 s. At full size, 1,304 s became 887 s. After later engine changes the same seed took 913 s, and seed 0 passed, so the deadline is still not met reliably. |
| A partition moves weight. Operators that are cut off for longer than the audit deadline are replaced, and a replaced founder loses its starting weight. | `double-signing --seed 170`: a coalition with 32.3% rose to 33.33337% and certified rival blocks. Every honest node halted, and none disagreed. | None. The bound of a third must hold in every voter set, so a coalition just under it that can also cut links can cross it. The seed still fails. |
| The same in a network of four: three voters are left, and one more failure stops finality. | `random-faults --seed 434` at the time. | The scenario had stopped an operator that was about to hold a third of the weight. Its choice now discounts weight that is about to lapse. |

No run found a safety bug in the engine or the ledger, which made the mutation runs necessary. Without the cap of k
blocks, 8 of 12 seeds fail; without the durable write before a signature, 12 of 12; without the check that a ticket is
sealed, 4 of 4.

## Where the time of a mass repair goes

With 200 operators: 220 to 255 s until the suspensions are final, then about 23 volumes per survivor at 25 s each, plus
a round trip each. The margin to 15 minutes is a few percent. It was not widened by a shorter audit deadline, which is
what lets an operator reboot without a penalty. The model is pessimistic in two ways, which were left as they are: a
real node overlaps four repairs, and gives them the sealing capacity that uploads do not use.

## Attacks

The grinder wins 31% of the blocks with 20% of the weight. A model without network delay gives 40%; its attacker also
hides its witnesses' output on honest blocks, which this one does not. So 31% shows that the attack works, not that it
can do no better. Nothing was tried to lower it. One option is to stop a late block of rank 0 from displacing a block of
rank 1 that nodes have followed for a while, which causes the reorgs of that scenario (2% of heights).

Not simulated: many small identities, operators that join or leave, and a forced reorg during a mass repair.
