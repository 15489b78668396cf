# Costs that grow with the archive

## The problem

Every latency figure came from a network that started empty. At the expected rate, 600 operators hold 400,000 volumes and a
billion files after 1.2 years. A reading of the code for work that grows, and a generated state of that size, gave the
"before" column. This entry covers what could change under protocol version 4, with the same state roots and snapshot format.

All timings are from a 32-core machine whose load average was between 40 and 570, on four of its cores. No quiet machine was free.
Memory, bytes and counts are reliable. Times vary by a third between runs, so each is given with its range.

| At 400,000 volumes | Before | Now | Target | What the rest needs |
| --- | --- | --- | --- | --- |
| Slowest block, 60 operators fail | 0.34 to 0.39 s | 0.33 to 0.48 s: **no gain** | 30 ms | Version 5: derive a copy's status from its operator |
| The same, 120 | 0.42 s | 0.39 s | 30 ms | The same |
| Memory of the state; during those failures | 1,692 MiB; 1,740 MiB (60) | 738 MiB; 1,108 and 1,312 MiB | | |
| Memory of a node without copies | 1,734 MiB | 833 MiB | 800 MiB | Version 5: a closed volume without its accumulator and `Saved` path |
| Snapshot writes a day, calculated | 370 GB | 18 GB | 20 GB | |
| Audit answers a day, calculated | 41 GB | 41 GB | 10 GB | Version 5: a fixed budget of proofs for each audit |
| Chunk proof from an idle volume | 7.8 to 17 ms, 2.2 MB read | 0.22 ms, about 120 KB (calculated) | 1 ms | |
| Crash to first look-up | 8.8 to 9.9 s | 10.3 to 20.3 s under heavier load: **no gain shown** | 5 s | See "Restart" |
| A new node's index | 41 volumes/s, 148 GB | 300 volumes/s from seven holders, 148 GB | 20 min, 20 GB | Version 5: a commitment to each volume's 8-byte keys |
| One damaged index page, 100 million files | all 15 GB again, calculated | 26 MB in 31 s; 2.6 MB in 22 s with 40,000 volumes | its range | |
| Repair of a tenth | 98 min, unreported | 98 min, reported with a warning | refusal | Version 5: tested sealing rates, and a limit on new deals |

At 3,000,000 volumes, by linear extrapolation: 5.5 GiB of state, 25 to 40 s to load it, and failure blocks of over a second.
The state alone fills a machine of 4 GiB at about 2 million volumes, instead of 900,000.

## Passes that are gone

| Pass | Was | Is |
| --- | --- | --- |
| Two gauges on each view, and the activity route for each block | all waiting repairs, 0.2 to 0.4 s | three entries of the volume index |
| Interim plan, each time unit of a stall | all volumes | one hash for each id once in a stall, then the volumes that start within six reachable operators |
| Kept histories, each time unit | all of them | the changed volumes; the directory is listed at 128 names a pass on average |
| Each final block during a backfill | all incomplete volumes | the changed and the filled ones |
| Each scheduled audit and refresh job | all of the operator's volumes | 16 bytes for each of its copies, in the index |

These were not timed again. Tests compare the first three with the full pass.

## Memory: packed volumes

A closed volume has 2.1 KB of encoding and took 3.8 KB. Smaller structs would have left about 2.8 KB (calculated), so idle volumes
are now held as their LZ4 encoding. `get_volume` must return a reference, so it decodes into the entry, and each block
packs 1/1,024 of the ids again. That alone gave 707 MiB, with the index's sets keyed by operator once.

The trap is any pass that decodes much. Parity groups read 18 volumes for each one that changed, so a tenth of the operators would have
decoded the whole archive; they now read a 48-byte summary. Audits and refresh jobs read all 2,250 volumes of some operator every few
seconds; their fields moved into the index, for 33 MiB. A failure still decodes what it rewrites, for about seven minutes.
A joining node peaks at 1,554 MiB, because it holds the download too.

The benchmark prints its state roots. They are equal before and after, through 1,000 blocks with 135,000 suspended copies.

## Failure blocks: what failed

Version 4 makes a block rewrite about 4,500 volumes, in 60 blocks. The time of such a block, in ms, with packed volumes:

| Phase | One thread | Four threads |
| --- | --- | --- |
| Decode, edit and index the volumes | 80 to 110 | 80 to 175 |
| Check their parity groups | 50 to 78 | 28 to 74 |
| Hash | 36 to 61 | 20 to 38 |
| Find refresh candidates, count events, free the parent | 25 to 75 | 45 to 75 |
| Assign replacements, in the first blocks | up to 45 | up to 74 |

The guess was that allocations in the index and serial hashing dominated. Removing the index's allocations gained nothing that the noise
let through, and neither did mimalloc (447 ms of CPU against 400). The profile is flat: about 60 us a volume of cache misses, spread over
a trie of depth 19, the clones and the B-trees. Threads shorten the two read-only phases, and decoding takes back about as much.
The edits cannot run in parallel, because they share operators, outcomes and the order of both. At 40,000 volumes the slowest block went
from 299 to 239 ms, in one run each. Only writing fewer volumes reaches 30 ms: a suspension in constant time, or at most 400 volumes a block.

## Restart

Loading the snapshot took 5.5 to 5.8 s on one thread. Other threads now pack and hash while one decodes: 3.3 to 5.5 s, for 7 to 8.5 s of CPU.
The first version took 6.5 to 7 s, because threads freed each other's memory and waited for the heap's lock. Now each frees its own.

The real node did not get faster: 10.3 and 11.4 s in one run, 15.7 and 20.3 s in another. It shared four cores with 595 stand-in voters and
other work, and the earlier release was not run beside it, so a quiet machine must settle whether the extra CPU is a loss. What is left: the volumes are decoded
twice, since the index may only see a state whose root is verified; and up to 96 MiB of blocks are replayed. Storing the packed entries, their
hashes and the index in a local format would remove the first. A change of parameters still rebuilds the index inside a block, in seconds.

## Snapshot writes

Writing 20 GB as whole snapshots means one an hour, and a replay of about 40 s. One cumulative delta needs 48 GB at its best interval (both
calculated). So deltas are appended until they reach half the snapshot. A delta over 400 peak blocks has 7.9 MB, measured, and 3,300 audited volumes
add 7 MB. That gives 410 deltas and 13 snapshots a day. A peer's request replaces a snapshot that lags by four deltas, so a peer that
keeps asking raises the writes to about 100 GB.

Two costs remained, of which the first is [fixed](#version-5). Without its deltas, after damage or a downgrade, a restart reads all blocks since the whole snapshot into memory before it
replays them: up to 32 intervals of 96 MiB instead of one (calculated). A limit on those blocks would discard final blocks on every node after
a common fault, so the replay has to read them one at a time. And the one task that serves catching-up peers writes the replacement
snapshot itself, so their block requests wait for that write.

## Idle volumes

A larger cache would need 5 GB for 2,250 copies. The look-up file has 1.1 MB for each GiB instead. It stores no inner Merkle nodes: a path is
computed from one page and the pages' roots. The first access after any change of the log still replays it. The figure has one sealing round and
a warm page cache. A file of 32 KiB takes 0.07 ms, and the check of a copy at a start 0.02 ms. Receipts and audit answers still load the volume.

## The file index

The backfill ran against seven nodes of the previous release, with 1,700 volumes of a few files and round trips of 200 ms: 41 s before, 5.8 s now.
Twelve requests for each holder were the limit there. With full volumes, 64 MiB in flight allow 800 a second (calculated), so the link decides:
20 minutes need 1 Gbit/s. The first window compared each response with its own holder's fastest. A holder that started under congestion took the
queue for its distance, and a test with other holders found the window at 34 MB on a link of 100 Mbit/s. Now the fastest of all bounds it too.

With two of 14 operators frozen and about 100 volumes, the backfill took 20 s, against 1.7 s in the previous release: a round waited for the
timeout of each holder's first request. It now ends soon after the last holder that has ever answered. One that stops midway still costs a timeout.

The entries of a lost page cannot be derived locally, since catalog entries are covered without one. They are copied from two operators that agree,
with the existing request, and are therefore not verified against the ledger. A page of a very small run spans most keys, and still empties the index.

## The join that never ended

`full_store` had 595 voters that claimed the last block and never answered. A joiner asks one peer at a time and waits up to 80 s for each.
It does not hang: it finished after 802 s, against 544 s with a third of them silent and 439 s with voters that refuse, in three runs that starved
each other of CPU. With refusing voters, three other runs took 96 to 116 s. So the wait grows with the connected peers that serve nothing, and
asking a second peer after a short time would bound it.

## Version 5

[Failure blocks](bounded-failure-blocks.md), [the archive's limit](repair-capacity.md), [audit answers](audit-budget.md) and [the rate of a real repair](repair-rate.md) have their own entries.

**Restart.** On a quiet machine, with the same generated data of version 4 and alternating runs, fe01e26 took 8.1 to 11.5 s to its first look-up, and this release 5.3 to 6.9 s. One of the three
runs of fe01e26 exceeded the benchmark's time limit and has no figure. So the slower restarts above were the machine's load. The first HTTP response comes after 4.4 to 5.1 s, and the second decoding still stands in the way of 5 s.

**Memory.** A volume that can take no further deal drops its accumulator at its next write, which an audit causes within about a day. With the new digest of keys, the state went from 738 to 670 MiB.
The `Saved` path stays, because parity recovery needs it.

**The file index.** Each new volume has a hash chain over the 8-byte keys of its deals, with one value for each unsaved append, so that a release can return to it. A sum of hashes would need no such
values, but can be forged for large sets. Volumes with deals of version 4 have no digest, since the ledger no longer has those deals, and still cost 148 bytes a file.

**Lost deltas.** The store now applies the blocks itself after every 256 MiB, and hands the engine a later snapshot. A lazy list of blocks would have needed a second way to look ahead for the last certificate.
After a block that does not apply, such as the first after a restart without a quorum, the engine still gets all the rest.

## The main job

Made-up volumes fail their spot checks, and filling 40,000 by uploads takes hours. The `aged_network` benchmark therefore plans the state by the ledger's rules, seals every copy offline, and puts their roots and one made-up
block of `Saved` outcomes under a snapshot. For 40,000 small volumes and a billion index entries, it took four minutes on 32 cores, its own build included. Its first shards had a format byte before each deal entry. Only a test that destroyed three holders showed that.

The [figures](#further-measurements) show no cost of age while nothing fails. A node has 370 to 380 MiB there after the repair has begun, against 80 in the young network, and that difference is not explained.
The repair of tiny volumes is limited by the ledger's 250 assignments a second and not by sealing. All 90 survivors apply, fetch and attest that on one machine, which had 27 of its 32 cores busy before, so receipts took 13 to 14 s at the median.
Whether a node with its own cores is slowed is not shown. The attester's pass over all recent repairs at each event was a fifth of the asynchronous threads' time in a small network, and is the first thing to fix.
One node once logged that its ticket made no valid block, because the ticket's file had no paid deal on record. That was probably [a large file](../bugs/consensus/split-block-spoils-ticket.md).

The index was in the page cache. Small volumes hide the bytes of audits and of loading logs. The sphere was not run.

**A new node's index.** The stand-in voters of `full_store` now serve keys, so that a real node can be timed to a complete index. On four cores they dial each other until they starve, and the node, at a tenth of a core, got 84 volumes a second.
That run was stopped at 30 of 100 million entries. With 2.5 million in 1,000 volumes, the index was complete and correct 112 s after the start, and 71 s after the last final block. It needs a larger machine.

**Memory.** A node of version 5 has 808 MiB, of which the state is 660. Generated volumes share their times and escrows, so real ones compress worse. A compression dictionary was therefore not tried: it would mostly gain on generated data.
The 320 bytes of each `Saved` path and the 300 of the trie for each volume are what is left to remove.

## A second pass

Three changes were measured together, in one run of each side on a quiet machine of 32 cores without IFMA. The state roots of `aged` are equal.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| The index of assigned copies is built in bulk, on four threads | Loading 400,000 volumes, twice | 3.1 s | 2.6 to 2.7 s |
| | First HTTP response after SIGKILL, twice | 4.5, 4.6 s | 4.3, 4.3 s |
| | First look-up | 5.5, 6.5 s | 6.2, 6.3 s: **no gain** |
| Its B-trees get every other key first, which fills the leaves that ascending keys leave half empty | The state; the node | 669; 819 MiB | 646; 787 MiB |
| A new parity group lists its possible signers once | Slowest block of 140 ms, with 60; 120 failed operators | 28.0; 24.4 ms | 28.0; 20.2 ms: within the noise |
| The attester skips replicas with no needed version until the next tip | p50; p99 while 12,300 volumes are repaired | 25.3; 34.3 s | 15.8; 22.7 s |

**Blocks.** The misses of 51 to 73 ms were mostly the busy machine's: the unchanged code meets 30 ms on a quiet one. Blocks of 250 ms were not run there. On the busy machine, the slowest blocks were the first of a tick
late in the repair, when groups form again. The draws of their signers were the guess, but changing them took only 69 ms of CPU to 63.

**Restart.** The snapshot takes 2.7 s, the replay of 63 full blocks and the rest of the start 1.6 s, and the sampling of the voters over links of 200 ms 0.9 to 1.9 s. One thread decodes the snapshot, because its volumes have no lengths.
The sampling needs the voters from the state, so it cannot overlap the load. 5 s needs a local snapshot format.

**The repair.** The attester's gain is not proven: earlier runs without the change had 18.3 and 21.5 s, and the slower run above lost 6% of its time to other tenants, against 1%. The async threads fell only from 5.6 to 5.4 cores.
The machine is the limit. Its 100 nodes use 27 cores, of which 9.4 apply blocks, 9.0 exchange messages and 3.0 seal, while 1.1 threads of each node wait for a core and blocks take 1.2 s. Apart from sealing, no function has over 2.3% of the samples.
Every node applies all 250 repairs a second, which `aged` puts at 0.08 core, and this machine has 0.3 core for each node. The simulator, whose nodes have their own cores, also has a p99 of 27 s over a whole mass failure, and that was not traced. So more cores may not suffice.

## Larger archives

`mass-failure --nodes 60 --operators 60 --blocks 30 --uploads-per-minute 200 --max-delay-ms 200 --sealing-percent 72 --archive-volumes 80000 --sealing-mb-s 90 --link-mbit-s 10000` repaired all in 895 s and lost no file, in one run of 19 minutes.
Runs with each operator's share of 120,000 and 200,000 volumes were stopped after 23 minutes. Sealing is 824 s of that time, so 400,000 volumes take as long at a declared 450 MB/s (calculated).

The ledger assigns at most 250 replacements a second. The loss of a tenth at 400,000 volumes took 159,000 in `aged`, or 637 s. So above about 530,000 volumes no sealing rate repairs a tenth in 15 minutes, and 3,000,000 take 80 minutes (calculated).
The archive's limit counts only the sealing rates.

A further run of `full_store` with 50 million files, on 16 busy cores, gave no figure within four minutes. The time for a new node's index is still only calculated.

## Further measurements

A generated ledger of 600 operators with 400,000 volumes in parity groups. The real node holds no copies. The restarts had a quiet machine of 32 cores. All else ran on four cores of an
overloaded one, so those times are noisy.

| Figure | Method | Result | Target |
| --- | --- | --- | --- |
| Block of 84 deals, median | `aged` | 3.8 to 4.8 ms | |
| Median, p99 and slowest block while 60 operators are repaired at 320 MB/s each, in blocks of 250 ms | `aged` | 30, 47 and 73 ms | 30 ms: **missed** |
| The same in blocks of 140 ms; also with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | `aged`, with `ZINVAULT_AGED_BLOCK_MS=140` | 18, 32 and 51 ms; 13, 22 and 45 ms | 30 ms: **missed** |
| Ledger time until the repair of 60 has ended | `aged` | 868 s | 900 s |
| Memory of the state; further memory in those repairs | `aged` | 670 MiB; 350 and 470 MiB | |
| Memory of a node after a restart | `full_store --deals 30000000 --restarts-only` | 808 MiB. A holder adds up to 64 MiB of cache | 800 MiB: **missed** |
| From SIGKILL to the first look-up | The same with `--protocol-version 4`, six restarts | 5.3 to 6.9 s; fe01e26 takes 8.1 to 11.5 s on the same data | 5 s: **missed** |
| Snapshot writes a day | Calculated from the delta in `aged` | 18 GB | 20 GB |
| Audit answers that every node receives a day | `aged`, from one audit of each operator | 9.3 GB | 10 GB |
| Chunk proof from an idle volume, one sealing round | `old_volume` | 0.22 ms | 1 ms |
| Repair of one damaged index page | `full_store` | 26 MB, 31 s | |
| A new node's index of a billion files in volumes of version 5 | Calculated | 8 GB, or 11 minutes at 100 Mbit/s. Verifying and indexing 10 million took 3.7 s in `file_index`. `full_store` got only 84 volumes a second from stand-in holders that lacked CPU, where 330 are needed | 20 GB; 20 minutes: **not shown** |

At 3,000,000 volumes, calculated: 5 GiB of state, a restart of 40 to 50 s, and 2.2 GB/s of sealing for each operator. A machine of 4 GiB holds the state of about 1.5 million volumes through a repair.

`scripts/aged-network-test.sh` ran the main job alternately with a young network of the same keys and independent delays, on one machine of 32 cores without IFMA, with all data in memory. The nodes used 27 to 30 of its cores.
Each volume is one real file of 2 KB under parity, and the index is [padded](../../docs/guide/devnet.md#an-aged-network). Each figure is one run of about 900 uploads, with no violation. A third aged run timed out without figures, after all its uploads had their receipts.

| p99 | Young | Aged | Target |
| --- | --- | --- | --- |
| Without a fault | 2.9, 2.5, 2.8 s | 2.7, 2.5 s | Within 10% |
| From 5 s before ten operators are killed to 20 s after | 3.2, 3.1, 3.2 s | 4.2, 2.9 s | Within 10%: **missed** once |
| While their 12,300 volumes are repaired | Not run | 21.5, 18.3 s | Within 10%: **missed** |

That repair saturated the machine, and had not ended 75 s after the kill.
