# The gateway's spool

## Problem

A `202` promises that the upload survives a gateway crash, so the bytes must be synced first. The target is 3,300
uploads a second with a mean of 32 KB, beside files of gigabytes. Almost every byte is deleted 90 s later.

## Options

The figures are calculated. Only the last design was built.

| design | syncs a second | other cost |
| --- | --- | --- |
| One file per upload | 6,600 (file and directory) | 3,300 creations and deletions a second, 300,000 entries in a directory |
| An embedded database | one per group | Copy-on-write pages, a second transaction at each receipt, and separate handling of large files anyway |
| Shared append-only files, and an own file above 1 MiB | one per group | Space returns only when a whole file has ended |

## Choice

One thread appends whatever arrived during the previous sync and syncs once. There is no timer, so a lone upload waits
for one sync. A file takes uploads for 5 s or 64 MiB, which bounds what one slow upload keeps on disk.

Each header states how much of the file was already synced. Recovery therefore hashes only the last group of each file,
and not the 10 GB that 300,000 pending uploads occupy.

Failure is synced and success is not. Resuming a saved upload is harmless, since it finds its deal by look-up. Resuming a
failed one could charge an account that was told `410`.

The first version wrote nothing at all on success. After a restart it then answered `202` for files that had already had
their `200`, until their look-ups returned. An unsynced one-byte mark in the header now prevents that, except after a
power loss.

Receipts are kept only in memory, the last 100,000 with their proofs shared. Holders must serve old receipts anyway.

## Admission

The limit that matters is on uploads not yet acknowledged by holders. It fills within seconds when the network is the
bottleneck, whereas the count of pending uploads is large even when all is well. Fixed shares per account would waste
nearly everything with 9,000 accounts. Instead an account may take more only while it holds less than what is free.

## Sharing syncs

A sync takes about 1 ms, so at 333 uploads a second nearly every upload had its own. Each also had its own end marker, and was read back
for a second scan for secrets. While uploads overlap, groups are now 20 ms apart, which costs 10 ms on average. A sequential client does not wait.

Measured once each on 32 cores, with all three changes together:

| load | gateway's CPU | of which the spool thread |
| --- | --- | --- |
| 20,000 files of 8 KB a minute | 0.58, then 0.54 cores (1.6 ms an upload) | 0.06, then 0.02 |
| 200,000 of 32 KB offered, machine saturated | 1.92, then 1.54 cores, with 40% more accepted | 0.26, then 0.07 |

With files of 280 KB, much of the resident memory was freed buffers that glibc kept: 521 MiB, and 288 MiB with
`MALLOC_MMAP_THRESHOLD_=131072` (one run each at 10,000 a minute, on neighboring commits).
