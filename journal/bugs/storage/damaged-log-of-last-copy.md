# A lost log record blocks the repair of the earlier files

A model tester of storage and repair zeroed the last record in the volume log of a volume's only copy. The earlier files stayed
readable, but no replacement copied them, and they were lost with that holder.

A repair first fetches the deal entries, and could verify only the whole list against the ledger. It now falls back to the longest
prefix that a source stores and that one of its receipt proofs names, and seals that.

Test: `copy_that_has_lost_its_last_deals_yields_the_proof_of_the_others` in `zinvault-node` covers the search. The whole repair was
checked with the model tester's script on real processes.

At first the copies were not recorded, audited or listed in a file's status, because the state has no earlier prefixes. A consistency proof
would need the lost entries. A salvage record may now carry the prefix's `Saved` outcome, its header and that header's path to a peak of the
block history. `copy_of_an_earlier_saved_prefix_is_recorded` in `zinvault-ledger` covers that, with three false proofs.

Cost: each second attempt at such a repair fetches the sources' proofs and the entries again.
