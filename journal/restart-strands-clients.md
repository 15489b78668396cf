# Clients did not follow a restart by 33% to 44% of the weight

A model tester of consensus and the ledger restarted 5 of 13 founders. They finalized blocks, but no receipt was issued again. A client accepts an
unannounced voter set if the signers held over a third of the old weight, and a lock quorum had only 4 of the 5 survivors.

Keeping every known signature was the first idea. It is not enough, because a quorum is built when its last necessary vote arrives. Requiring
a third of the old weight was rejected, since a snapshot no longer has the old weights. For two voter sets after a restart, and after each start
of a node that has one configured, a quorum now waits up to Δ for all voters and keeps every signature.

The test is `lock_quorums_after_a_restart_have_every_online_survivor`. While a voter is offline in those sets, finality takes Δ longer.
Clients are still stranded if the survivors that are online at the handover held a third or less.
