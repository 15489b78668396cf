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
