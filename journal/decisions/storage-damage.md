# Keeping damage small

## Problem

Every log stopped at its first invalid frame and called the rest a torn tail. One flipped bit in the checksum of a volume
log's first frame therefore emptied the log, and loading then deleted the intact pack as unused, on the last running
holder. In the spool the same rule dropped every later accepted upload. Reading the other formats showed more of the kind:

- A flip in the newest slot of the signing mark silently brought back the previous mark.
- The block accumulator had no checksum. A flip gave wrong history paths for ever, or in its first node stopped the start.
- A damaged header below the backfill's progress was never fetched again.
- One damaged failure marker stopped the gateway's start, and a flipped digit in its checkpoint was trusted.

## Options for the log

Only the last was built. The others were rejected by reasoning.

| design | why not |
| --- | --- |
| Keep the frames and search for the next valid one | Versions are deltas, so one lost record still loses every later version. The search hashes at each offset, which is quadratic, and an upload can contain a forged record that another account would pay for. |
| A mirror file | A second write and sync in each commit, and rules for which file is newer. |
| An error-correcting code in each frame | Corrects bits but not a lost sector, and the length still needs its own protection. |
| Each frame twice in one file, with an index, an offset marker and a keyed checksum | Chosen: still one write and one sync. Metadata doubles, by 156 bytes a file (calculated); content is stored once. |

Measured with the replica benchmark (8,192 files of 32 KiB), five alternating runs on a 32-core machine:

| median (range) | before | after |
| --- | --- | --- |
| append and commit, files/s | 41,600 (35,100 to 44,700) | 42,900 (37,000 to 44,500) |
| load the volume, ms | 9.5 (8.1 to 11.8) | 10.7 (9.8 to 12.5) |
| disk use above the files' size | 0.73% | 1.25% |

The copies of a small append share a sector. The routine scan therefore rewrites a volume log as one append, which puts
them half the file apart. A test zeroes each 4 KiB page of such a log in turn and loses nothing.

Damage to the last append cannot be told from a torn write. So nothing is truncated at all, and what makes damage safe is
a second, independent rule: a pack without a version stays until a verified version covers the saved prefix. For the same
reason appends no longer overwrite a pack's unlogged tail. A crash can leave one commit's chunks unused until the next refresh.

The first plan for the spool reported `410` at the start for an upload whose bytes no longer match. That is wrong if its
deal was already recorded and paid. Such an upload is now resumed: it finds its deal, or holders refuse it. An unsynced
`Synced` record after each group tells it from a torn upload that was never accepted, which is dropped.

The journal stores each value once, since peers have it all. Skipping a lost block while keeping a later signer record
would hide that a witnessed block is missing, so signer records after a loss are dropped.

The file index still empties itself on damage. It is derived data, and a node with an incomplete index answers no look-up.

A new log starts with a valid old frame of version 2. Without it, starting the old binary again would have truncated every
log and deleted every pack.

## Unmounted and foreign directories

An emptied `data_dir` must recover unaided, so "this key had data before" cannot be the test. A start is refused if the
parent is missing, if the parent is empty and the key has run before, or if the directory has left the mount point that is
recorded beside the key. An `identity` file names the owner. A directory of the old release has none, so the node unseals one
intact group: under another operator's key it does not hash to the file id.
