# Several disks

## Problem

A node kept all sealed copies in one directory, so a machine with four disks needed a RAID or four operators. A fault of that directory stopped the whole node from taking work.

## Decisions

**Only packs move.** A volume's log and outboards stay in `data_dir`. The node then knows what a dead disk held, can report exactly those copies, and can remove them without that disk. The price is that
`data_dir` remains a single point of failure. A whole store on each disk was rejected on paper: a node that starts without one disk would not know which copies it has lost.

**The files are the table.** A pack lies where a listing finds it. A table or symbolic links would be a second truth to keep durable. New packs are numbered from the clock, so they collide with none on an absent disk.
An interrupted move leaves two files, of which the unused one is deleted only after the other has been verified.

**Each operation gets a thread, and its caller can give up.** A hung call never returns, and the callers are the 64 blocking threads and the sealing pool, which all disks share. A pool for each disk would queue reads
behind syncs. A caller gives up once the disk's probe has run for 3 s, or its own operation for 20 s. The disk then counts as hung until every abandoned operation has ended, because a late write could land in space
that has been allocated again. A node without `[[storage.disks]]` makes its calls directly, as before.

**A failed disk's copies are reported, not healed onto the others.** Healing 150 GB at 48 MiB/s takes 52 minutes (calculated), and the network's replacements work in parallel.

**A volume's packs share a disk.** At first each pack chose its own, so a copy under refresh depended on two disks, and a refresh copy on a failed disk could never finish although the old copy was intact.
That happened in 3 of 10 runs of the cluster test. Now a pack joins the others of its volume while their disk has room, and a refresh copy restarts if only its own disk fails.

**A move copies without a lock.** It switches files under the log's lock, if no write has happened meanwhile. Holding that lock for a gigabyte would stall the volume's receipts.

## Results

Seven real operators with four directories each in memory, production timing, one sealing round, 1,200 uploads a minute for 45 s, on four shared cores, once each. The hang replaces one disk's files with FIFOs after 15 s.

| | receipt p50 | p99 | slowest | the node's greatest lag in final blocks |
| --- | --- | --- | --- | --- |
| One directory | 0.92 s | 1.16 s | 1.3 s | 1 |
| Four disks | 0.98 s | 1.33 s | 1.8 s | 0 |
| One disk hangs | 0.97 s | 1.81 s | 4.3 s | 1 |

In the cluster test, one of a node's four disks disappears and another hangs. Their copies were replaced after 34 s of the 90 allowed, and the node kept all others.

## What remains

- For the first 3 s of a hang, its callers occupy shared threads.
- A change of the list needs a restart.
- No real device was unplugged or unmounted: the tests rename directories, use FIFOs, and edit the record of a mount point.
