# The memory of `put`

## Problem

`put` of 200,000 files peaked at 291 MiB against a limit of 256 MiB, although it keeps at most 35,000 files pending.
Figures are measured in single runs on real processes, with three operators on a busy 8-core machine.

## What grew

`heaptrack` on release 0.1.0, with 100,000 files in one directory:

| part | heap at the peak | grows with |
| --- | --- | --- |
| tasks, about 1 KB each | 34 MiB | pending files |
| enlarged HTTP read buffers | 29 MiB | the length of the run |
| the connections' initial buffers and channels | 20 MiB | concurrent uploads |
| deal proofs and receipts | 13 MiB | pending files |
| the sorted listing | 7 MiB | the largest directory |
| total, with smaller parts | 129 MiB | |

Resident memory was over twice the heap. Another run had 268 threads, and the allocator keeps freed memory per thread.
Read buffers grew because a connection keeps the buffer of its largest response, and batches of proofs drew their
connections from the same pool as over a thousand uploads.

## Changes

| build | 20,000 files | 200,000 files |
| --- | --- | --- |
| 0.1.0, resumed at 60%, five operators | | 291 MiB |
| 4 worker and 48 blocking threads, together with mimalloc | 119 MiB | 263 MiB |
| and tasks of 440 bytes, and a separate pool for uploads | 116 MiB | 232 MiB |

The changes in one row were not measured separately. The first guess, that threads explained everything, was wrong: with
them limited, memory still rose by 0.9 KB a file at a constant number of pending files. It now rises by about 0.15 KB a
file between 30,000 and 170,000 receipts (debug build); the cause of that remainder is not known.

Memory is not the same at both sizes, because 20,000 files do not fill the window. A window of 20,000 would limit a run
to 12,000 files a minute when receipts take 100 s (calculated), so it stays at 35,000.

## Restore and quotes

`restore` synced a directory after each file and each receipt. It now syncs each directory once, at the end. For 20,000
files that gained nothing measurable (debug builds, alternating: 9.8, 8.5 and 12.3 s before; 6.1, 9.7 and 13.0 s after).
The change stays because it also syncs the entries of new subdirectories, which were missed. A release build before the
change took 10.7 s on disk and 4.0 s on tmpfs, which bounds what fewer syncs can gain. One `syncfs` for many files was
not tried: it also waits for other programs' writes.

`put --dry-run` of 100,000 files took 10 s, with 6 s of CPU time, so it was left as it is.

## Further measurements

200,000 files of 2 KiB, in one run on version 4 (commit f43870c), with all data in a tmpfs.

| step | time | peak memory; the target is 256 MiB |
| --- | --- | --- |
| `put --dry-run` | 17 s | 99 MiB |
| `put`, killed when 60% is paid and 101,573 receipts are saved | 37 s | 255 MiB |
| `put` again, to the end | 112 s | 343 MiB, a **miss** |
| `put` with nothing left to do, which reads every file back | 153 s | 211 MiB |

Memory follows the pending files, which `put` limits to 24,000, and the catalog entries of up to two commits. The killed and the
resumed `put` paid exactly the quote for the files, and 17,774 credits more for the catalog, which is 0.0007% of the total.
