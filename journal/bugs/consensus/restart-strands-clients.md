# Clients did not follow a restart by 33% to 44% of the weight

A model tester of consensus and the ledger restarted 5 of 13 founders. They finalized blocks, but no receipt was issued again. A client accepts an
unannounced voter set if the signers held over a third of the old weight, and a lock quorum had only 4 of the 5 survivors.

Keeping every known signature was the first idea. It is not enough, because a quorum is built when its last necessary vote arrives. Requiring
a third of the old weight was rejected, since a snapshot no longer has the old weights. For two voter sets after a restart, and after each start
of a node that has one configured, a quorum now waits up to Δ for all voters and keeps every signature.

The test is `lock_quorums_after_a_restart_have_every_online_survivor`. While a voter is offline in those sets, finality takes Δ longer.

## A third or less

No proof can lead to such survivors, since any dishonest minority could make one. Exporting a checkpoint was not enough: nodes build every receipt's proof from the
founders, and clients check it from them. The genesis file, which every verifier already has, now lists the hashes of such sets outside the network id. Nodes put the
survivors' proof into receipts, and a hash counts only until a later set is trusted, so a recent checkpoint still excludes old keys.

The test is `clients_follow_a_third_of_the_weight_once_the_genesis_file_lists_its_restart`. The cost: everybody needs the new genesis file, which earlier releases refuse.
