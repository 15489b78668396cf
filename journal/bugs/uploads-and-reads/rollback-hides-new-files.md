# After a rollback of the chain, new files got no receipt

A model tester of the operator's tools gave all nodes an older `data_dir/chain` and followed the Recovery table. New uploads stayed pending, and `status` called them
absent. The index still had the dropped blocks' height and deal ranges, and the volume logs had their receipt proofs, which displaced the new ones.

At its start, a node now rewinds the index to its stored chain. Once it is synced, it compares every later receipt proof and history event with the final headers, and discards
those that differ. Discarding them at the start was rejected: after a plain loss of the chain they are valid, and may be the last copies.

Test: `deals_above_the_stored_chain_are_indexed_again_and_lose_their_proofs_once_the_node_is_synced`. The model tester's script passes; conflicting chains were not run.
Cost: a node that has lost its chain refills its index and fetches old headers. The file `unverified-height` lets a killed node resume the comparison.
