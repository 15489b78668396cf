# A node with a short block retention skipped proofs

`file_receipt_and_history_are_served_after_every_node_has_pruned_their_blocks` failed in about 1 of 12 runs on an overloaded machine.
It looked like a repair that never ended, but the repair was done, and the history had permanent gaps on every keeper.

The indexer started at the first block within `storage.retained_block_count`. When more blocks than that became final at once, as after
any delay of the votes, all nodes skipped the same blocks although they still had them. Their history events and receipt proofs were lost.
The default of 4,320 blocks was not affected. The indexer now always tries the last 4,096 heights, at the cost of as many failed look-ups
after a snapshot.

Test: `proofs_are_stored_when_more_blocks_become_final_at_once_than_are_retained`.
