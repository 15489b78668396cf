# When a node is synced, and what it stores

## Problem

A node with an old or empty disk must catch up before it signs or answers. It cannot judge that by the age of its tip,
because after a power loss of the whole network every tip is old. It cannot believe its peers either: one false claim
would keep it out of service.

## Options for "synced"

These were compared by reasoning; only the last was built.

| rule | flaw |
| --- | --- |
| No peer claims more | One liar blocks the node for ever. |
| The median claim is reached | Peers cost nothing, so liars can be the majority. |
| A quorum of the weight has reported | A node connected to a few dozen of 600 operators never hears one. With a third of the weight offline, a restarted node would refuse look-ups, although reads must go on. |
| All that is proven is reached, and unproven claims have had a bounded time | Two stale nodes that see only each other both count as synced. |

The last flaw is closed by the signing mark, which survives the loss of the disk and records the final height at the last
signature. An operator is not synced below that height. An observer signs nothing, so two stale observers that are cut
off together still answer from old final state.

A quorum's report remains as a shortcut, so a small network starts at once. Checking it rebuilt a map of all voters on
every pass, which was 18% of the simulator's CPU time at 600 voters (measured). The map is now built once per voter set.

A node that is behind skips voter sets as a light client does, which trusts a third of the weight. A synced node does
not: it accepts a certificate above its cap only from the current or the next set. Otherwise 34% of the weight could push
an online node onto a forged snapshot, although online nodes are to agree with up to 49% dishonest.

## Restarting among 600 voters

A node of a large network never hears a quorum, so every restart took the full 20 s of listening, against a target of
10 s for serving. Small test networks hid this, because they always take the shortcut.

| option | verdict |
| --- | --- |
| Listen for a shorter time | Not built. It lowers the margin for a node with an old disk. |
| Dial voters until a quorum has reported | Not built. It needs 401 connections, above the default limit. |
| Answer look-ups while unsynced | Not built. An old index omits newer deals, which causes a 404 or a second charge. |
| Skip the wait if the final block is recent | Built, then removed. |
| Hear a random sample of the weight | Chosen. |

A deal above the final block gets its receipt at least k + 1 minimum delays (56 s) after that block's timestamp. Less
the clock tolerance, a final block under 42 s old therefore covers every file that has a receipt. With that rule, the
time from the first HTTP response to the first look-up fell from 21 s to 0.9 s (measured, `full_store` benchmark). But it
trusts the clock: a virtual machine restored with its old disk and its old clock passes it.

The node now draws 24 voters by weight, dials them, and needs the statuses of 17 draws. A third of the weight reaches
that with a probability of 0.0002. It succeeds in 99.8% of starts with 10% of the weight offline, where requiring all of
8 draws would succeed in 43% (all calculated). Otherwise the 20 s wait applies. The dials cost time:
`full_store` now needs 1.4 to 3.2 s (measured with a small store, in an unoptimized build on an overloaded machine).

## Slow snapshot sources

No signature covers a snapshot's length, and at first only each 2 MiB part had a timeout, of two block intervals. A peer
that claimed 1 GiB could therefore delay a node by 1,024 intervals (calculated). A timeout in proportion to the length
has the same flaw. A total timeout that doubles costs 2^n for n faulty peers in a row. The total timeout is therefore
8 intervals and grows by 8 with each expiry: a slow link still succeeds, and n faulty peers cost 4n(n+1) intervals.

A peer could also evade every timeout by reconnecting or by lowering its claim, and then always outranked an honest peer
that had failed once. Lowering the claim now counts as a failure, and a new connection takes the last rank. The test of
that found a third stall: with fewer than four peers that reported pruning, two silent peers kept the node asking for
blocks. Failed downloads now count towards those four.

## Faulty block sources

An archive node takes a snapshot only as a last resort, since that leaves a permanent gap. At first it waited while any
peer claimed the blocks, and only a failure lowered a peer's rank. Tests in virtual time, with one honest and two faulty
peers, showed three defects:

| case | before | now |
| --- | --- | --- |
| The honest peer has pruned the blocks; the others are silent, reconnect, or send blocks without certificates. | No catch-up in 120 intervals | A snapshot |
| The honest peer has the blocks and timed out once; the others send blocks without certificates. | No catch-up in 120 intervals | All blocks |
| The first peer to answer has pruned the blocks, and the second has them. | A snapshot at once | All blocks |

The alternatives were compared by reasoning. A minimum rate would fail an honest peer on a slow link, and a faulty one
would stay just above it. Alternating by request gives a faulty peer a whole timeout for each 2 MiB from an honest one.
Peers therefore get equal time slices of 8 intervals, and f faulty peers beside h honest ones slow a download by about
(f + h) / h (calculated). Peers cost nothing, so only the connection limit bounds f.

## What is stored

Measured with `cargo bench -p zinvault-ledger --features test-utils --bench apply_block`, at 40,000 volumes, in the dev
profile with the ledger at `opt-level = 3`, on a shared 8-core machine:

| step | median |
| --- | --- |
| encode a snapshot of 39 MB | 66 ms |
| decode and verify it | 325 ms |
| apply a block of 3,500 deals (21,000 uploads a minute) | 47 ms |
| apply a block of 35,000 deals | 227 ms |

| option | cost, calculated |
| --- | --- |
| A snapshot with every block | 335 GB of writes a day |
| State differences in a database | a second encoding of the state, with its own failure cases |
| A snapshot every 64 blocks, and replay | 5 GB a day; a restart replays up to 69 blocks in 3.6 s |

At ten times the peak those 69 blocks would take 16 s, above the target of 10 s. So a snapshot is also taken after 96 MiB
of batches, which is about 14 such blocks.

Blocks are appended to the journal when they are imported, without a sync. The one barrier before each signature then
covers the block and its ancestors, and the engine needs no record of which blocks are durable. The store's copy of the
mark is written before the mark itself, and both have a sequence number, so a store that has lost writes is recognized.
A node with an intact store may witness a height again on another parent, which a reorg to a shorter fork needs.
