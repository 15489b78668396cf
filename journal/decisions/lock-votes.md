# Finality by votes instead of a timer

## Problem

Version 1 counts a certificate 2Δ = 12 s after its relay, so that a conflicting one can arrive first. That protects
online nodes against up to half of the weight, but allows only k blocks in 12 s. Reading the code also showed three holes
in the wait. A peer could skip it by making a node unsynced. The relay of the next set's certificate stood in for that of
the handover, which other nodes need first. And Δ = 6 s is three hops, where 1,000 nodes need six to eight.

## Options

| option | outcome |
| --- | --- |
| A shorter wait | Lowers the margin, which was already too small. |
| Count certificates at once | Safe only under a third. |
| A GRANDPA quorum of three quarters | Stops with a quarter of the weight silent. |
| A further vote, with a quorum of three quarters, and the wait as fallback | Chosen. One more step, beside the next round. |

Δ is now 1 + ⌈log₃ 2n⌉ link delays, 16 s with 600 voters. The timers that only liveness depends on keep the old value.

## Why the two paths agree

Suppose that node X relays a certificate for B at time t, and B' has a lock quorum. Some honest voter locked on B'. By
t + Δ it has B's certificate, which conflicts or cannot be compared, so it publishes its own. X has that by t + 2Δ.

The first plan had every voter publish its certificate before it locks. That is 600 different messages of 27 KB a round.
The argument needs the certificate only once another is in sight, so it is published then.

A lock quorum counts even while some certificate cannot be compared. By the argument above that one is final nowhere,
and a lagging node nearly always knows such a certificate, so it would otherwise never catch up.

A node that catches up cannot wait for each old certificate. It publishes the proof of the newest block and
waits once. It cannot pass that height on another fork, but over a third of the weight can strand it on one, unsynced.

## Evidence

Simulated, 31 nodes. The coalition gives one side only precommits, and the other side precommits and locks at a random
point of the first side's wait. It also aims at handovers, and restarts voters after their lock, one without its mark.

| run | seeds | disagreements |
| --- | --- | --- |
| 49%, every link at 2 s | 300, of which 93% halted | 0 |
| the same with the wait set to zero | 20 | 15 |
| 33% with partitions and loss | 60, none halted | 0 |

With 30% of the weight silent on ordinary links and 100 nodes, receipts had a p99 of 49 s, which is about two waits.

## A receipt's last headers

Headers above a receipt's anchor needed only some voter's signature, so one voter could fabricate them.

| option | outcome |
| --- | --- |
| Check their witness proofs | Any voter is a valid witness at some rank. Allowing only rank 0 still lets a third of the weight fabricate the last header in a third of all heights. |
| Wait until the k-th block is final | Sound, but with 30% silent it adds a third wait, about 105 s in all (calculated). |
| Wait until the k-th block is certified | Chosen. Sound, and costs two vote steps on either path. |

The anchor's voter set shrank from 104 to 40 bytes a voter, because producers no longer have to be found in it.

## Ending an abstention

A voter without its mark resumed on a block that was newer than its clock and its tip. With a slow clock and one lying
peer, both can be old. It now collects the tips of a quorum. One of them is honest and voted for the highest certified
block, so a block more than k above them all is new. That takes k more blocks, and no clock. A minority can
withhold or inflate its tips, so a final block that the voter has produced since its start serves as well.

## A partition that lifts an attacker over a third

Two seeds of `double-signing` once halted this way, and later passed by chance. `weight-shift` builds the case: the
coalition cuts off 10 of 31 founders for 15 minutes, and then signs twice. From 10 members it reached 37.0% and halted
the network in three of six seeds, without a disagreement. From 8 members it reached 29.6% and halted none. No rule
can remove this, as `founder-weight.md` shows, so `docs/protocol/security.md` states the margin.
