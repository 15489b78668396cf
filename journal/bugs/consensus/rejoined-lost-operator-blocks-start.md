# No node started after a lost operator had joined again

A model tester of consensus and the ledger registered an operator of `chain.restarts` again with its old key. Once it had weight, every survivor
refused to start. Any block above the base with a lost id among its voters counted as the dropped chain, also in proofs and snapshots.

That rule now covers only the 2k blocks above the base, and a founder's first registration. Higher proofs are dropped if the lost keys are a quorum by
themselves, as they must be to continue the old chain. A starting node also compares its stored headers at the base with the entry.
Refusing the registration was rejected, because it would not repair a ledger that has one already.

The test is `lost_operator_among_much_later_voters_does_not_mark_the_dropped_chain`. The cost: an entry with a wrong base goes unreported if it
names no founder and the node no longer has the headers of that height.
