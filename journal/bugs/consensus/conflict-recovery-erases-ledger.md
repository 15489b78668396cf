# The recovery from a conflict erased the ledger

A model tester of consensus and the ledger made four operators sign two chains. The evidence halted all five nodes, each followed the manual and
deleted `data_dir/chain`, and no copy of the ledger was left. The step for `cannot restore the chain` was the same, and a wrong
`chain.restarts` entry gave that message on every node at once.

Both steps assumed that one node follows them while the others run. Now only nodes on the rejected chain set their directory aside,
and none deletes it. A wrong restart entry has its own message, which calls the chain intact. Letting the node decide from its checkpoint
was rejected: a node below the checkpoint's height cannot tell which chain it is on.

The test is `conflict_recovery_on_all_nodes_keeps_the_ledger`. The cost is one comparison of hashes for each operator.
