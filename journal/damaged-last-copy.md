# One damaged file blocks the repair of its volume

A model tester of storage and repair flipped one bit in the last copy of a volume. Replacements stopped at that file, and
all later files were lost with the last holder. A copy is sealed in order, and nothing could skip a segment.

A repeated repair attempt now stores every segment that a source can read, in a version with gaps. It serves reads and other
repairs. It is never recorded, so no holder gains by calling a file lost, and later attempts keep asking for the gaps.

A first form took deal entries from the version with gaps, so the next plan was empty and the gap was never filled.

Still open: the ledger counts only whole copies, so these are unpaid, unaudited and absent from a file's status. Recording
them needs an agreed list of lost positions, which audits, attestations, fraud proofs, refreshes and parity all exempt.
That has not been attempted.

Tests: `sealer::salvage_tests` in `zinvault-node`.

Cost: one request for each segment after the damage, and the volume's size on each replacement's disk.
