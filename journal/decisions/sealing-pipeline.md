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

## Parts of 128 KiB

With few active volumes, a block gives a holder about 3.5 MB, and receipts wait for its slowest thread. A unit of work was up to
1.5 MiB, which takes 65 ms with IFMA and 280 ms with AVX2 (calculated). Units are now cut into parts of 128 chunks, for two more copies of
each byte. A partial record that covers a block's deals leaves at once, and commits are at least 250 ms apart.

Measured once each with 20 operators on 32 cores without AVX-512, ordinary links and files of 280 KB. The commits are 201c08c and e14598c,
which also has the [early requests for proofs](light-clients.md#following-the-chain) and 8 instead of 11 sealing threads a node. The host
took more CPU time away from the runs before the change, so the gain is overstated.

| load | mean sealing task | blocks from deal to last record | receipt p50 | p99 |
| --- | --- | --- | --- | --- |
| 2,500 a minute, four rounds | 283, then 197 ms | 2.1, then 1.6 | 5.5, then 4.8 s | 7.5, then 6.0 s |
| 10,000 a minute, one round | 314, then 176 ms | 2.1, then 1.8 | 5.0, then 3.8 s | 6.4, then 5.5 s |

Each byte was sealed 5.03 times. All processes together used 1.25 times the CPU of the sealing threads at four rounds, and 1.5 times at one.

## Saturation without AVX-512

AVX2 seals 5 MB/s a core at four rounds, so these 32 cores carry about 6,000 such files a minute. At 11,000 a minute for 16 s, the p99
was 38 s (measured). Operators admit by their declared rate, here four times their share of the machine, until a task has been late. The
backlog then outlasts the ledger's timeouts: 6 volumes released their deals, 18% more bytes were recorded than sent, and standbys changed
status 13 times. That repeated work makes the tail. [Admission by measured progress](../bugs/uploads-and-reads/overload-repeats-work.md) addresses it.

## Further measurements

```sh
cargo bench -p zinvault-node --features test-utils --bench copy_job -- --threads 1,8
```

| until it is durable | one thread, MB/s | eight threads, MB/s | speedup (target 7x) |
| --- | --- | --- | --- |
| an upload of 1 GiB at one round | 76 | 556 | 7.3x |
| its repair from two holders | 95 | 628 | 6.6x, a miss |
| an upload with `--seal-rounds 4 --size-mib 256` | 26 | 172 | 6.7x |
| its repair | 27 | 174 | 6.4x |

Medians of three runs of version 1 on 16 cores of an AMD EPYC virtual machine with IFMA, whose other 16 were busy. Single runs vary by
up to a third. The kernel alone reaches 7.1x to 7.8x.
