# The file index

## Problem

Readers know only a file id, and the ledger's state knows only volumes. Every node needs the map between them, for 100
million files at the start and a billion more each year. The budget is 32 to 64 lasting bytes a file, memory that does
not grow with files, a look-up p99 of 5 ms, and service within 10 s of a crash. A missing entry is a wrong answer: it
becomes a 404 for a saved file, or a second charge.

## Structure

| option | bytes a deal | verdict |
| --- | --- | --- |
| B-tree (redb) keyed by the whole id | 40 before page slack (calculated) | Not built. Random keys make each deal rewrite a page, and the size uses up the budget. |
| General LSM library | about 16 plus filters and block indexes (calculated) | Not built. It needs tuning to keep memory flat, and cannot use the fact that keys are uniform. |
| Hash table on disk | 16 over its load factor (calculated) | Not built. One random write a deal, and it must be resized. |
| Sorted runs, 8-byte keys, interpolation search | 16.1 (measured) | Chosen. |

Two files share a key about once in 2^64 pairs, and someone can grind such a pair. That costs one more comparison at the
holder. Keys ground to cluster would slow interpolation, so a search bisects after five reads.

## Changes, measured

On a shared 8-core virtual machine, at the lowest scheduling priority beside compilers. The uncached p99 mostly follows
that load: one binary gave 0.9 to 8.3 ms at 10 million deals, and 1.7 and 5.2 ms at 100 million. Medians are steadier.

| change | before | after |
| --- | --- | --- |
| Decode pages as 128-bit integers, not with Borsh | cached p50 0.100 ms at 10 million | 0.054 to 0.059 ms |
| Coverage as one sorted vector, not a map of vectors | peak memory 7.7 MiB at 10 million, 20.4 MiB at 100 million | 6.6 and 8.4 MiB |
| `POSIX_FADV_RANDOM` on runs (dropped) | uncached p50 0.74, 0.52, 0.64 ms | 0.62, 0.65, 0.68 ms |
| A table of 4,096 bucket starts in each run, for the first guess | uncached p50 0.74, 0.58, 0.58 ms | 0.36, 0.29, 0.42 ms |

Read-ahead was a wrong guess for the slow uncached look-ups: the median did not move. The number of dependent reads
mattered. At 100 million deals the table's one run, under heavier load, gave a p50 of 0.61 ms against 0.60 and 0.80 ms,
and 10.2 MiB of memory, so its gain at that size is not yet shown.

## Reads per look-up

The uncached p99 at 100 million deals was 5.0 ms, with no slack. The index then has six runs, and a look-up read them in
turn, although the four smallest held 2% of the entries.

| uncached look-up at 100 million deals (measured, three alternating runs) | pages read | p50 |
| --- | --- | --- |
| Each run in turn | 6.3 | 0.64, 0.55, 0.66 ms |
| Bloom filters on runs of up to 4 million entries | 2.3 | 0.21, 0.20, 0.26 ms |
| `POSIX_FADV_WILLNEED` on all runs first, so that the reads overlap | 6.3 | 0.20, 0.18, 0.20 ms |
| Both (chosen) | 2.3 | 0.14, 0.13, 0.13 ms |

That machine had a load average above 40 on 8 cores, so its p99, 5.5 to 12.6 ms in all rows, only shows the scheduler.
Filters on all runs would save the remaining reads of a miss, but take 125 MB and grow with the files (calculated).
They are built when a run is opened, which takes 0.1 s for the whole index and leaves the file format as it was.

## The index inside a node

The index opened in a millisecond, so the restart target looked safe. It was not: the first benchmark of a real node
answered look-ups 25 s after SIGKILL. The earlier figure of 3.9 s had stopped at the first HTTP response.
`journal/decisions/catch-up.md` has the cause and the fix.

## Completeness

A cursor ("all blocks up to this height") cannot describe a node that joined from a snapshot. The index instead records
the deal ranges that it covers in each volume, and compares them with the final state. One rule then handles a new node,
a long outage, a full disk and a damaged file, and no write-ahead log is needed. One count for each volume would not do:
a busy volume grows during its backfill, so the count might never catch up.

| backfill source | traffic for 100 million deals (calculated) | trust |
| --- | --- | --- |
| a peer's index | 1.6 GB | One liar hides files from this node for ever, and from all that copy it. |
| holders' deal entries | 14.8 GB | None: they are checked against the accumulator. |

Holders come first. Alone they are not enough, because one volume with three dead holders would keep every new node
incomplete. For such volumes only, two operators' indexes must agree.

## Holders that miss finality

- A holder that is cut off has sealed files whose finality it never saw, while their clients have receipts. It may be the
  only holder left. So a read that misses the index also searches the holder's unindexed deals.
- If all three holders are cut off just before a `Saved` outcome and return through a snapshot, none has the receipt's
  proof, though the client has paid. They now recover it from other operators' retained blocks.

## Further measurements

```sh
cargo bench -p zinvault --bench full_store -- --deals 100000000 --volumes 40000
```

This fills a node's data directory with generated deals and the ledger of 600 operators, starts the real program on it,
and checks every answer. The node holds no replicas and gets no new blocks. Before each uncached measurement, its files
are dropped from the guest's page cache. Each column is one measured run of protocol version 1 on an 8-core virtual machine.

| deals, in 40,000 volumes | 10 million | 100 million | target |
| --- | --- | --- | --- |
| peak memory | 179 MiB | 178 MiB | the same |
| cached HTTP look-up p99, hit / miss | 0.7 / 0.7 ms | 1.2 / 0.8 ms | 5 ms |
| uncached HTTP look-up p99, hit / miss | 0.8 / 1.0 ms | 1.1 / 1.3 ms | 5 ms |
| SIGKILL to the first HTTP response, uncached | 2.2 s | 2.1 s | |
| SIGKILL to the first look-up, uncached | 4.1 s | 4.1 s | 10 s |

Memory follows the volumes, at 1.7 KB each in that version, and not the deals. A restarted node answers look-ups once it is
[synced](../../docs/protocol/consensus.md#catching-up), here with stand-in voters over 200 ms links.

These restarts replay 63 blocks of the average load. With `--uploads-per-minute 20000`, on an overloaded machine, the
first response took 6.3 s and memory reached 327 MiB. Beside other work, the look-up p99 was 5 to 16 ms.

The index takes 16.1 bytes a deal. A look-up reads 1.2 pages at 10 million deals and 2.3 at 100 million
(`cargo bench -p zinvault-store --bench file_index -- DEAL_COUNT`).
