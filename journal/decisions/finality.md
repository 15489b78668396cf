# Finality

## Problem

A receipt says that a file lies under k = 6 blocks. On a longest chain, both sides of a partition bury blocks, and one
side's receipts are later erased. In the simulator's plain EPoW, 75 of 100 partition seeds buried rival blocks
(`partition --baseline --seed-count 100`). So blocks must be final by votes before they are k deep. The `Saved` outcome
comes two blocks after the seal records, which leaves four block intervals (40 s) for finality before it delays a
receipt.

## Published designs

The facts below come from the projects' own sources and issue trackers. Only GRANDPA was built.

| design | for | against |
| --- | --- | --- |
| GRANDPA (`finality-grandpa` 0.16.3) | Votes on chains, so one round finalizes any number of blocks, and it needs no new block to finish. It has weights. | The voter is a future. Gossip, storage, set changes and catch-up are the host's job. |
| Tendermint (Malachite) | Weights, and a state-machine API. | It calls itself alpha. It decides one proposer's value, so a dead proposer costs a round. |
| Simplex (Commonware), AlephBFT | Few network hops. | They count voters and have no weights. |
| Filecoin F3 | The same split into a growing chain and a voted prefix. | A Go implementation. Its doubling timeouts once put two rounds about 14 hours apart, which is why every back-off here is linear and capped. |
| Casper FFG | No messages of its own. | Votes travel in blocks, and at the cap there are no new blocks. |

Unlike F3 and other ebb-and-flow designs, the chain stops k blocks above the last final one. An archive loses nothing
by pausing, and a receipt that can be erased is worthless.

## Decisions

**Timers are events.** The library expects a prevote timer of two gossip durations and a precommit timer of four. With
a gossip bound of 6 s that is a precommit 24 s into every round (calculated), and rounds also run while idle. The host
instead fires the first when a block arrives and the second when a quorum agrees on a new block. The timers affect
liveness only, and a round that fails still waits.

**A unanimous certificate completes its round.** If a quorum precommits exactly block B, no descendant of B can get a
quorum in that round, so B is the round's estimate. The host then starts a new library voter at B. In the usual case a
node catches up, or restarts, from the certificate alone (27 KB at 600 voters) instead of both steps' votes (53 to
79 KB, calculated). Other rounds are replayed through the library, which decides whether they are complete.

**One root stands for all excluded blocks.** The library needs the ancestry of every vote, but the engine prunes dead
forks, and a node that joined from a snapshot has no history. Ignoring such votes could leave a round incomplete for
good. They count as votes for a parent of the certified block, which changes no weight at or above that block, and
nothing below it is ever signed. Snapshots carry the headers for the remaining votes.

**Certificates come from the vote log.** The library's commits count an equivocator for every block, and its
`validate_commit` does not compare heights with the chain. A certificate here has one precommit per voter and the
headers that link them, so a light client can check it alone.

**Two voters publish the certificate.** If all 600 gossiped their own, every node would receive 16 MB per block
(calculated). The rest step in, four times as many per gossip bound, only if none has arrived.

**The mark holds the last votes, not only a round number.** With only a number, a node that loses its disk must skip
the rest of its round, and a round that needs its vote never ends.

**Lost messages are pulled.** Gossipsub drops a message that it has seen recently, so publishing a vote again is not
enough. A stalled node also asks one peer for its whole round.

**Early messages of the next voter set are verified.** They first shared an unverified buffer of 512 KiB, which any peer
could fill, so that the node had to pull the real votes after a timeout. A quota for each peer would fall to many
identities. The next set is final before its handover block can be imported, so its votes now go into a vote log of
their own, where each voter can fill only its own entries. They are verified again at the handover, which costs at most
one more check for each early vote.

## A wrong guess: the link delay as the gossip bound

The first version used `delay_bound_ms` (2 s) for every wait. At 1,000 nodes a vote takes several hops, and a
certificate exists about 9 s after its block. The retry timer (three bounds) therefore fired in healthy rounds, which a
profile showed, and a wait of 4 s was shorter than a conflicting certificate needs to arrive. The bound now grows with
the logarithm of the number of voters.

| gossip bound, 1,000 nodes (simulated, `load-swing --blocks 10`) | median time from block to final | p99 |
| --- | --- | --- |
| 2 s | 13.1 s | 15.1 s |
| 6 s | 22.2 s | 24.4 s |

Both are within the 40 s that burial takes anyway, so the margin costs no receipt latency.

## Evidence

The component's own randomized test (forks at every height, an equivocating voter, partitions, up to 50% loss, restarts
of one or all nodes, an emptied disk) passed 3,000 seeds; 60 run with the tests. `journal/decisions/simulator.md` has the results
with the engine.

## Known weaknesses

- A founder whose founding copies are all replaced loses its starting weight although it is online. In a network of four
  that leaves three voters, and one more failure stops finality (`random-faults` seed 434 at the time, and a test on real
  processes). Version 4 [returns the weight](../bugs/consensus/returning-founder.md).
- Between a third and a half of the weight can halt the network at will, though not split it.

`lock-votes.md` and `vote-transport.md` describe what protocol version 2 changes.
