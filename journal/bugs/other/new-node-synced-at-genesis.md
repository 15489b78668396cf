# A new node reported itself synced at height 0

A model tester of consensus read this in the code, and an engine test reproduced it. After a restart by a third of the weight or less, a new node could verify no
peer's claim. Unproven claims delay a node by only 40 s, so it then answered from the genesis state.

A node whose last final block is over 12 time units old now stays unsynced while every voter that it hears claims a block above its cap.

Test: `new_node_is_not_synced_until_it_trusts_a_restart_by_under_a_third`. Cost: a node that starts during a stall and hears only lying voters waits for an honest one.
