# Sealing one large file on many cores

## Problem

Eight cores should seal one large file, or one repair, at least 7 times as fast as one. That was shown only for the bare
kernel. The `copy_job` benchmark now times what a node runs, from the plan to the durable version, for 1 GiB at one round.

## Results

Measured on quiet 8-core virtual machines, as medians of three runs, in MB/s:

| state | staging, 1 and 8 threads | speedup | peers, 1 and 8 threads | speedup |
| --- | --- | --- | --- | --- |
| background sync, batched stripe hashes, three units a thread | 65, 247 | 3.8x | 67, 255 | 3.8x |
| also evicting the synced part of the pack | 87, 631 | 7.2x | 98, 379 | 3.9x |

The first three changes came from reading the code: a commit synced seconds of work while the pool was idle, the writer
hashed one tree node for each KiB, and the queue was shorter than a commit. They were made before the first quiet run, so
their own gains are not measured. They missed the main limit.

## Fresh pages

The writer spent most of its time clearing pages for the page cache. These virtual machines return free memory to the
host, so the first access to it faults there. Writing 400 MiB in calls of 1 MiB, on a busy machine:

| method | CPU time of the writer for 1 MiB |
| --- | --- |
| buffered | 1.1 to 4.2 ms |
| buffered, evicting after each sync of 8 MiB (kept) | 0.24 to 0.4 ms |
| `O_DIRECT` | 0.13 to 0.23 ms |

`O_DIRECT` blocks the writer for the disk, and needs an alignment that chunks of 1 KiB do not always have. Writing from the
sealing threads was not tried, because ext4 serializes the buffered writes of one file. The cost of eviction is that the
first read of a commit above 8 MiB comes from disk.

## Repair

In a profile, both ends of the connection took 2.3 ms for each MB, beside 8.9 ms of sealing. The holders also read, decode
and verify. All of it runs on idle cores beside one sealing thread, but competes with eight, so eight cores cannot show 7x
at one round. A node's one connection thread limits it to about 850 MB/s (calculated from that profile).

Four requests in flight also limit a repair to about 400 MB/s if a response takes 10 ms (calculated). The window is now 16
while responses take under 100 ms, which cannot cause timeouts on a slow link. The benchmark now also caches the holders'
pack. The table above precedes both changes.

With them, and with spare cores for the holders, a repair reaches 628 MB/s and 6.6x (measured).
