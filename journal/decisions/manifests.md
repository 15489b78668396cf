# Finding an archive with the key alone

## Problem

An office that has lost everything but its key must get back its paths, files and receipts. The ledger's state may grow
with accounts but not with files, and pruned nodes have no old blocks.

## Options

| design | why not |
| --- | --- |
| Scan the chain for the account's deals | Needs an archive node, and yields no names. |
| An index from account to files on every node | Another entry per file on every node, against a budget of 32 to 64 bytes; an omission cannot be detected. |
| A manifest whose id is derived from the key | A file's id is the hash of its content, so it cannot be derived from anything else. |
| One pointer per account in the state | Chosen: 33 bytes per account, and proven against a final block. |

## Choice

The pointer names an ordinary stored file. A cumulative manifest would make every run pay again for the whole listing:
about 25 MB for 200,000 files with 50-byte paths (calculated). So each run stores only its own tree and the id of the
previous manifest. Listing then reads the whole chain, which suits runs that are daily or rarer.

- A manifest has no timestamp and a fixed order. A run that is killed and repeated produces the same bytes and pays once,
  and `--dry-run` can price it exactly.
- It is uploaded as soon as all files are *sent*, so that it is buried together with them instead of after them.
- The pointer is set only after the manifest's receipt. The account's nonce makes that a compare-and-swap: of two
  concurrent runs, the loser rebuilds its manifest on top of the winner's.
- Paths are raw bytes, and the type that holds them cannot be decoded from an absolute path or one with `..`.

Manifests are not encrypted. The files are public anyway, and a key derived from the account's would not survive a key
rotation. An office whose file names are confidential uses `--no-manifest`.

## Writing many small files

`put` of 200,000 files took 2.9 ms of kernel CPU time per file on 16 cores. Up to 32 threads (80 in `restore`) each
created, synced and renamed one file. `perf` showed two costs. Normally `fsync` is the largest, with 25% of the samples of
`put` and 33% of `restore` (release build). After many deletions, ext4 without a journal also searches for a free inode
(`recently_deleted`) while it holds the directory's lock, and the other threads spin (`rwsem_spin_on_owner`, `osq_lock`).

Now one thread creates a group of up to 256 files, a few threads sync them, the first renames them, and each directory
is synced once. A group is whatever arrived during the previous one, so a single file does not wait. `restore` does this
for files of up to 64 KiB. `syncfs` was not tried: it waits for other programs' data, and reports no write errors before
Linux 5.8.

Kernel CPU time for 30,000 files of 2 KiB (measured; dev build, 5 operators, 8 cores at a load of 30 to 58, which makes
elapsed times incomparable):

| command | before | after |
| --- | --- | --- |
| `put` (three runs before, two after) | 14.6 to 18.3 s | 9.1 to 10.3 s |
| `restore` (one run) | 23.6 s | 14.4 s |
| `restore` just after deleting 60,000 files (one run) | 66.2 s | 23.8 s |

The chain was later replaced by the [catalog](catalog.md).
