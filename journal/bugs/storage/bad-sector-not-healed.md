# One bad sector kept a node from starting

A model tester of storage and repair made the first page of one file fail with EIO. In the index or the chain store, the node exited. A short volume log
was never rewritten. The same pages filled with zeros were healed.

Only the scan of append logs and the replica store treated EIO as damage. A log without a readable frame was read again as version 1, without that handling.
That second read, its counterpart for staged uploads, the index and the chain store now treat a bad sector like a failed checksum.

The tests are `index_replaces_an_unreadable_manifest` and `chain_store_treats_unreadable_blocks_as_missing`. The logs were checked with the model tester's script only.
The cost: a transient EIO also empties the index, which is then refilled.
