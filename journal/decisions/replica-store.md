# The replica store

## Problem

An operator holds about 600 volumes of 1 GiB and appends to several of them in every block. Each append is signed, and
each signed root must stay provable until finality excludes it, also when a reorg has moved the files to other
positions. Co-holders ask for 32 chunk proofs for each record, within a fraction of a block interval.

## Which nodes of the replica tree to store

Calculated for one volume of 1 GiB. Only the chosen row was built.

| lowest stored node | in memory | work for one proof | after a flipped byte |
| --- | --- | --- | --- |
| every leaf | 64 MB | none | heal 1 KiB |
| 16 chunks | 4 MB | hash 16 KiB | heal 16 KiB |
| **64 chunks** | 1 MB | hash 64 KiB | heal 64 KiB |
| none; rebuilt from the pack | 0 | hash 1 GiB at each load | the damage cannot be located |

The first plan stored every leaf beside its chunk. That is 3% of the disk and too large for memory, and a reorg would
still shift all higher nodes. Leaves hash one chunk for each vector lane, so recomputing 64 of them is cheap, and it
verifies the stripe as a side effect. An honest holder therefore never sends a proof of a damaged chunk.

Even 1 MB for each volume, plus its deal entries, is over 1 GB for 600 volumes. Volumes are thus loaded on demand into a
cache of 64 MiB. The cost is that a routine spot check of a cold volume replays its log. An on-disk tree would avoid that,
but it needs copy-on-write pages for the versions and another sync for each commit. Loading 8,192 files took 24 ms
(measured, dev profile, busy machine), well above the few milliseconds that were guessed. At 20 cold checks a second that
is a large part of a core, so the on-disk tree is the next step for an operator at full size.

## One file or several

| layout | syncs for each commit | a deleted or damaged pack |
| --- | --- | --- |
| metadata framed inside the pack | 1 | loses the salts, so the copy is sealed anew under a new root, after a loss report |
| **pack, outboards and log apart** | 3, of which 2 are concurrent | is healed under the same root, with no ledger record |

One sync was the goal. It lost because a single flipped byte in a frame header would make the rest of a pack unreadable.

## Versions

A full copy of the metadata for each version would cost megabytes in every block. Versions are persistent vectors
(`imbl`) instead, and the log stores each as a difference from its base. The same function applies a difference at commit
and at replay, so the two cannot disagree.

A trap found while writing the proofs: the content path of a chunk needs the plaintext of its whole 16 KiB group. A version
that ended inside a group could be signed but not proved, so the commit refuses it.

## Not done

A log that is damaged while its volume is not loaded is cut at the damaged frame, and the later versions are sealed
again from other holders, although their chunks may be intact. A second copy of the log would avoid that.

## Further measurements

| operation, on one volume of 8,192 files of 32 KiB | result |
| --- | --- |
| append and commit, 512 sealed files a block | 37,000 to 44,500 files/s |
| open the store and load the volume | 10 to 13 ms |
| one chunk proof, of 2,380 bytes | 100 to 122 µs |
| verified plaintext read, one round | 900 to 1,250 MB/s |
| scan for damage | 1,350 to 1,530 MB/s |
| disk use above the files' size | 1.25% |

Measured five times on version 2 with `cargo bench -p zinvault-store --features test-utils --bench replica` on one core of a 32-core
AMD EPYC virtual machine.
