# One damaged file blocks the repair of its volume

A model tester of storage and repair flipped one bit in the last copy of a volume. Replacements stopped at that file, and
all later files were lost with the last holder. A copy is sealed in order, and nothing could skip a segment.

A repeated repair attempt now stores every segment that a source can read, in a version with gaps. A first form took deal
entries from that version, so the next plan was empty and the gap was never filled. It also left the copies unrecorded:
unaudited, absent from a file's status, and cancelled like any stalled replacement.

| option | verdict |
| --- | --- |
| The ledger agrees on lost positions, and promotes copies without them | Rejected on paper. A last holder that refuses to serve a file would have it declared lost. Attestations, tickets, refreshes and parity would all need exemptions |
| A replacement records its own gaps, and stays a replacement (chosen) | Only its own audits leave them out. No holder is replaced by it, and the repair goes on |

The exemption belongs to one obligation, not to a root. Otherwise a replacement could record a holder's root with gaps, and free
that holder. Fraud proofs skip the salvaged root, since the owner of the lost file could prove that its gap is not sealed.

Tests: `files_after_a_damaged_one_are_copied_and_the_gap_is_filled_later`, and `salvage::` in `zinvault-ledger`.

Cost: a record and a field in protocol version 4, and one request for each segment after the damage. Salvaged copies are
unpaid. The ledger draws [about ten](endless-replacements.md) replacements, and each keeps the volume on disk.
