# Who keeps old headers

## Problem

Every node kept every header and one finality proof for each voter set, and a joining node downloaded all of them. Calculated
for 600 voters: 118 MB of headers a day at 0.47 s blocks (74 MB at 0.75 s), and 19 MB of proofs, which the first estimate had
overlooked. That is 500 GB over a ten-year term. The target is 6 MB a day, or 33 bytes a block.

Any header may be needed: a receipt shows seven consecutive ones, and each audit event shows one.

## Options

| option | a day, calculated | verdict |
| --- | --- | --- |
| Compress headers | over 60 MB | Two thirds of a header are hashes and signatures. |
| Keep only block hashes | 5.9 MB, without proofs | No room for anything else, and somebody must still keep the headers. |
| Holders keep the headers of their volumes' proofs | about 3 MB | They must survive three holders, so parity would have to cover them. Expired files, `/v1/blocks` and light clients need other headers too. |
| Only archive nodes keep them | 0 | Nobody is paid to run one. |
| 16 voters keep each segment, and all keep the roots of 32-header pages | 3.1 MB of headers, 0.5 of proofs, 0.5 of roots | Chosen. No client or receipt format changes, and any node still answers for any height. |

## Decisions

- **Holes instead of new files.** The header file was already addressed by height, so a deletion punches a hole, and released
  stores open as they are. Fetched pages are written into the same file, which makes it the cache too.
- **Page roots have checksums.** A damaged accumulator node used to be recomputed from its headers. Without them, the damage
  would have been copied into its ancestors.
- **Ranks use the weight and the registration index.** An operator can grind its id until it is first for a segment, and can
  split into many identities. With a third of the weight, it holds all 16 copies of one segment in 43 million (calculated). Ten
  years have 164,000 segments.
- **A kept segment is never deleted.** A handover would have to trust the new keeper's word. The cost is that early operators
  keep the larger share of the time when the network was small.

## Costs

A request for an old receipt takes one more round trip between nodes, and possibly a new connection. A history needs a page of
17 KB for nearly every event, 32 at a time. An operator that deletes its segments saves 1.3 GB a year. It is
[replaced](../bugs/consensus/unchecked-header-keepers.md), but has no penalty.

An audit alone cannot help. Headers are public and unsealed, so a keeper can fetch the challenged page from another, and fails only once the last copy is gone.
A fix needs headers in sealed, paid volumes, which was not built. `old_header_outlasts_its_deletion_by_its_keepers` is expected to fail.
