# Disk space for staged uploads

## Problem

Short load tests used about seven times the uploaded bytes on disk, for three copies. The guess was that staging held
every file until its receipt, 75 s, on three holders.

## What was on disk

Measured on real processes, by summing the allocated blocks of each directory every 5 s:

```sh
scripts/load-test.sh --operators 5 --clients 50 --profile production --set seal_rounds=1 \
    -- --rate 1200 --mean-size 150000 --duration 120
```

| MiB, all processes | before | after |
| --- | --- | --- |
| packs at the end | 950 | 1,012 |
| staging under load, mean | 235 | 118 |
| staging under load, maximum | 293 | 162 |
| the gateway's spool, maximum | 221 | 228 |
| the chain's reserve, 32 MiB a node | 160 | 160 |
| blocks, state, volume logs and outboards | 21 | 22 |

The guess was wrong. Finality follows the tip closely, so a file stayed staged for about three blocks: until its deal was
recorded, its seal was recorded, and a maintenance pass saw that record as final. The 75 s belong to the gateway, which
needs its one copy until the receipt in order to send it again. Neither grows with the length of a run, so the factor of
seven appears only in a burst of about 30 s.

## Options

| option | staged time | outcome |
| --- | --- | --- |
| remove when the seal record is final | 30 s, measured | the starting point |
| remove when the deal is final and sealed | one block less, calculated | safe without further work, but a third of the gain is left |
| remove when sealed, and restore after a reorg | 14 s, measured | chosen for files of at most 1 MiB |
| punch holes for removed records | | not built: recovery needs every frame, so it costs one system call a file |

A sealed version is as good as the plaintext, but a dead fork's version is retired once a longer one is final, while its
deals can be recorded for 40 blocks, possibly in another volume. Maintenance therefore stages again every file that is
stored only outside the tip's chain, and retires nothing if that fails. It keeps no state, so a crash changes nothing. A
deal entry lacks the expiry, so the restored file gets the latest one that its block could have accepted, and a file that
is staged with a later expiry is not removed early.

A large file stays until finality: decoding 16 GiB would stall maintenance, and co-holders fetch it from staging.

Uploads that only some holders acknowledge are never recorded, and each retained a whole log until it expired. Sparse
logs are now compacted, and a log has 8 MiB, not 16. The run above has no such uploads, so the gain of compaction is shown
only by a unit test, and that of the smaller log was not measured apart.

## Reorgs

Ten operators in the dev profile, split into halves for 6 s three times under load, on a busy machine (measured):

| build | uploads with a receipt | p99 | failed copy jobs |
| --- | --- | --- | --- |
| before | 830 of 830 | 16.9 s | 0 |
| after, with reorgs of up to 4 blocks | 791 of 791 | 17.7 s | 0 |

## Write paths

Small files already took one `writev` and one shared `fdatasync` a batch, without a copy. A commit copies small sealed
files into one buffer, which costs under 1% of their sealing (calculated), so it stays. The syncs that blocked large files
are in [sealing-pipeline.md](sealing-pipeline.md).
