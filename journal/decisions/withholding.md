# Withholding without leaking through proofs

## Problem

A court can seal a filing, and the archive had no way to obey. Refusing reads is the small part. Sealing is not encryption,
so every proof publishes 1 KiB of a file, and anybody could name 32 positions in a demand: a 280 KB filing cost nine deposits
to read from the ledger. The peer protocol for repairs served whole volumes to any connection.

## How the ledger learns positions

The state lists no deals, so it does not know where a file lies. All options were compared on paper.

| option | result |
| --- | --- |
| The order carries proofs of its deals. | The treasury would have to find every deal, and later uploads escape. A receipt's proof also leads to a prefix that a growing volume no longer has. |
| Every new deal is looked up among the orders. | Covers only later uploads, and puts work on every node's upload path. |
| An answer replaces each withheld chunk by its deal's proof. | Needs no state, and was the first choice. It failed twice. An answer holds about 550 such proofs, so withholding many small files would make honest holders fail. And a shard's holder has none of the members' deals. |
| A volume with a withheld file has no scans. | One fee would exempt 1 GiB from audits. |
| **Holders record the positions, with proofs, once.** | Chosen. Shards read their members' positions from the state. A holder withholds its answer until the positions are recorded. |

Two attacks shaped the audit rule. With an exemption taken from the current state, an account could reinstate its file just
before each answer and make honest holders miss their deadline. So a deal is exempt if it was withheld at any time since the
obligation opened, and an answer with more chunks than needed stays valid. And if a range kept its weight while only its public
part was measured, 3,200 stored chunks beside a withheld gigabyte could count 16-fold and hide the loss of 15 GiB (calculated).
So exempt chunks count as exactly stored.

## Tickets

| option | result |
| --- | --- |
| Holders skip withheld chunks. | Odds no longer equal weight. If a fraction f of the windows is withheld, the lottery takes 1/(1-f) times as long, and a small network falls to the 30 s fallback. |
| A founding ticket without the fallback delay. | Needs a second proof in the block, or gives two chances. |
| **The ticket is a sealing of zeros under the chunk's key.** | Chosen. Same work, same odds, same format, and still one valid ticket for each position. |

The first version passed the ledger's tests and the cluster test, although no blank ticket of a real node was valid: the node
added a content path that the rule forbids. It leaked nothing, and showed only as a warning in the logs. The cluster test now
waits until such a ticket wins a block.

## What was given up

A withheld chunk cannot be audited on the ledger without showing it. Letting two co-holders' word count would let them evict
the third. Answering a co-holder's demand in the clear would make honest nodes publish sealed records, and would enforce
little, since a holder can fetch any sample from the others. So withheld chunks are checked only among custodians.

A restarted node used to serve its files at once. It may have missed an order, so it now waits until it is synced. A lone
holder can never sync, so it serves after two time units without a peer.

Orders are kept by file and author, not in one list for each file. In one list, strangers could lengthen every read of a file,
or fill the list and block its owner.
