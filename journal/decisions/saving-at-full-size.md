# The tail of `Saved`, and a migration, at full size

## Question

On 1,000 nodes, the slowest 1% of the uploads [waited 4.1 s for `Saved`](version-5-at-full-size.md), for an unknown input. Do the changes since then remove that tail, and which input is last now?
Do filings keep a p99 of 5 s beside a migration of 40,000 files a minute? With 48 operators, each holds many of the active volumes and a block crosses in one hop, so smaller runs cannot tell.

## Method

One network of commit 3806dabb on 170 hosts of 8 cores, with independent links of 0 to 200 ms, and the commands of [the manual](../../docs/reference/performance.md#uploads). It took the peak for 55 s, and then the peak and the migration for 57 s.
The *limit* of 1.9 s is counted as in [the first such entry](main-job-at-full-size.md). No upload violated a promise, and after the first load all 1,000 nodes agreed.

| load | commit; hosts; stolen time | p50 | p90 | p99 | slowest | cores a node | blocks apart |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the peak | b54c70af; 200; 13% | 2.0 | 2.6 | 4.6 | 8.2 | 0.33 | 0.14 s |
| the peak | 3806dabb; 170; 10% | 2.1 | 2.5 | **3.1** | 7.2 | 0.36 | 0.15 s |
| the peak's filings beside the migration | 3806dabb; 170; 10% | 4.6 | 8.1 | 12.7 | 21.0 | 0.61 | 0.28 s |

Each row is one run. The first two are on different hosts, and many changes lie between them, so no change has a gain of its own at this size.

## What failed

- The samples of the migration's host were too large to be collected. They had its own rate and waits, and three gateways' filings of both loads.
- The first host was still comparing the nodes when the second load began, so that load lacked its share, about a seventh of the filings, and has no count of batches or forks.
- That host's three gateways had a p99 of 3.7 s in the first load, above the target. They served the most uploads.

## What stands in the way

- **At the peak, the slowest 1% are now large files**, of 3.3 MB on average, and lose their time in the transfer and the attestation. Their wait for `Saved` fell from 4.1 to 1.3 s.
- **Half of the typical wait for `Saved`** is the way of its last record into a block: 0.4 to 0.5 s, or three blocks.
- **Beside the migration the hosts run out of CPU,** with 0.9 threads of each node waiting for one. Sealing grew by 78 cores, which is the work itself. But the consensus and peer threads grew by 147, on every node, whether it seals or not.
  The slowest uploads waited 5 s for a record to enter a block, from nodes whose hosts lost little time. So what each further volume adds for every node is not yet small. A guess is that batches grow with the active volumes; they were [counted later](migration-cpu.md).
- **Reports of healthy sealers** rose from 7 before the second load to about 140 with it. Each can close a volume.

## Tables

### The peak

16072 receipts in the period; 18095 uploads, 0 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 272734 bytes, and that of the slowest 1% 3314055. Filings were saved at 89.1 MB/s.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 2.10 | 2.52 | 3.09 | 7.20 | 2.15 | 3.51 |
| spool | 0.00 | 0.02 | 0.05 | 0.60 | 0.01 | 0.03 |
| lookup | 0.00 | 0.00 | 0.01 | 0.11 | 0.00 | 0.00 |
| transfer | 0.60 | 0.83 | 1.27 | 3.38 | 0.62 | 1.32 |
| deal_block | 0.15 | 0.34 | 0.61 | 1.20 | 0.18 | 0.19 |
| saved_block | 0.88 | 1.15 | 1.53 | 2.95 | 0.91 | 1.34 |
| confirmation | 0.00 | 0.20 | 0.47 | 0.98 | 0.05 | 0.13 |
| proof | 0.36 | 0.49 | 0.91 | 1.08 | 0.37 | 0.49 |
| generator | 0.00 | 0.01 | 0.02 | 0.10 | 0.00 | 0.01 |
| receipt, light accounts | 2.11 | 2.54 | 3.09 | 4.69 | 2.16 | 3.48 |

| last input of `Saved`, mean seconds | uploads | adoption | storing | check | slot and block | further wait |
| --- | --- | --- | --- | --- | --- | --- |
| HolderRecord | 68 | 0.03 | 0.30 | 0.00 | 0.55 | 0.00 |
| HolderAttestation | 7146 | 0.03 | 0.20 | 0.24 | 0.46 | 0.00 |
| StandbyAttestation | 6694 | 0.03 | 0.02 | 0.46 | 0.38 | 0.00 |
| StandbyRecord | 1764 | 0.08 | 0.16 | 0.00 | 0.79 | 0.00 |
| StandbyTimeout | 400 | 0.14 | 0.49 | 0.00 | 0.46 | 0.00 |
| slowest 1%: HolderRecord | 1 | 0.02 | 0.16 | 0.00 | 0.77 | 0.00 |
| slowest 1%: HolderAttestation | 114 | 0.07 | 0.26 | 0.46 | 0.46 | 0.00 |
| slowest 1%: StandbyAttestation | 12 | 0.02 | 0.03 | 0.55 | 0.46 | 0.00 |
| slowest 1%: StandbyRecord | 32 | 0.10 | 1.32 | 0.00 | 0.43 | 0.00 |
| slowest 1%: StandbyTimeout | 2 | 0.00 | 0.57 | 0.00 | 0.62 | 0.00 |
| of those: HolderAttestation of node 174 (38% stolen) by node 265 (2% stolen), volume 608, 15 to 64 s | 23 | 0.07 | 0.28 | 0.31 | 0.37 | 0.00 |
| of those: StandbyRecord of node 222 (42% stolen), volume 613, 62 to 63 s | 21 | 0.13 | 1.21 | 0.00 | 0.53 | 0.00 |
| of those: HolderAttestation of node 556 (12% stolen) by node 67 (1% stolen), volume 601, 20 to 59 s | 17 | 0.04 | 0.22 | 0.62 | 0.34 | 0.00 |
| of those: HolderAttestation of node 343 (1% stolen) by node 333 (3% stolen), volume 611, 20 to 64 s | 13 | 0.01 | 0.23 | 0.48 | 0.31 | 0.00 |
| of those: HolderAttestation of node 489 (42% stolen) by node 485 (4% stolen), volume 616, 16 to 64 s | 11 | 0.08 | 0.27 | 0.70 | 0.32 | 0.00 |
| of those: HolderAttestation of node 514 (38% stolen) by node 187 (34% stolen), volume 619, 60 to 63 s | 7 | 0.01 | 0.16 | 0.99 | 0.74 | 0.00 |
| of those: HolderAttestation of node 215 (8% stolen) by node 450 (5% stolen), volume 606, 15 to 61 s | 6 | 0.01 | 0.18 | 0.28 | 0.47 | 0.00 |
| of those: StandbyRecord of node 438 (4% stolen), volume 616, 16 to 45 s | 6 | 0.09 | 1.88 | 0.00 | 0.25 | 0.00 |
| of those: StandbyRecord of node 382 (28% stolen), volume 605, 15 to 15 s | 5 | 0.00 | 1.10 | 0.00 | 0.19 | 0.00 |
| of those: StandbyAttestation of node 574 (9% stolen) by node 326 (2% stolen), volume 613, 31 to 31 s | 5 | 0.03 | 0.04 | 0.61 | 0.49 | 0.00 |
| of those: HolderAttestation of node 187 (34% stolen) by node 514 (38% stolen), volume 619, 60 to 63 s | 5 | 0.51 | 0.19 | 0.45 | 0.48 | 0.00 |
| of those: HolderAttestation of node 67 (1% stolen) by node 556 (12% stolen), volume 601, 25 to 47 s | 4 | 0.03 | 0.10 | 0.57 | 0.35 | 0.00 |

| the median of 335 blocks, 0.15 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.41 | 0.44 | 0.74 |
| final, seconds after the first adoption | 0.79 | 0.82 | 1.10 |

The last 1% to adopt a block were on hosts that were 72% busy, and had 0.95 threads waiting for a CPU.

CPU time of the nodes' hosts: user 19%, low_priority 3%, kernel 14%, interrupts 3%, stolen 10%, disk_wait 0%, idle 51%.
Of 189 hosts, the most that one did: 83% busy, 403 Mbit/s sent, 51 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 169.77 | 53.49 |
| `chain-executor` | 11.00 | 9.92 |
| `peers` | 104.67 | 71.57 |
| `sealing` | 35.94 | 42.00 |
| `tokio-rt-worker` | 35.90 | 36.71 |
| the mean process | 0.361 | 0.223 |

The busiest used 2.04 cores. The median had 152 MiB, and the largest 397 MiB.

| threads of 57 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.18 | 0.12 |
| `tokio-rt-worker` | 4.81 | 2.74 |
| the mean process | 0.090 | 0.056 |

The busiest used 0.21 cores. The median had 166 MiB, and the largest 607 MiB.

### The filings beside the migration

12961 receipts in the period; 17107 uploads, 1 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 283786 bytes, and that of the slowest 1% 1008192. Filings were saved at 68.4 MB/s.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 4.60 | 8.12 | 12.72 | 21.00 | 5.03 | 13.66 |
| spool | 0.00 | 0.01 | 0.05 | 0.65 | 0.01 | 0.01 |
| lookup | 0.00 | 0.00 | 0.01 | 0.16 | 0.00 | 0.00 |
| transfer | 0.89 | 1.98 | 4.50 | 16.84 | 1.14 | 2.61 |
| deal_block | 0.46 | 1.49 | 2.92 | 4.02 | 0.66 | 1.65 |
| saved_block | 1.92 | 4.29 | 7.89 | 11.95 | 2.32 | 7.72 |
| confirmation | 0.00 | 1.00 | 2.54 | 4.39 | 0.30 | 0.77 |
| proof | 0.54 | 1.03 | 1.64 | 2.07 | 0.61 | 0.80 |
| generator | 0.00 | 0.01 | 0.02 | 11.35 | 0.00 | 0.09 |
| receipt, light accounts | 4.55 | 8.06 | 12.77 | 14.81 | 5.01 | 13.41 |

| last input of `Saved`, mean seconds | uploads | adoption | storing | check | slot and block | further wait |
| --- | --- | --- | --- | --- | --- | --- |
| HolderRecord | 475 | 0.25 | 0.74 | 0.00 | 1.10 | 0.00 |
| HolderAttestation | 7821 | 0.20 | 0.48 | 0.40 | 1.40 | 0.00 |
| StandbyAttestation | 1616 | 0.09 | 0.05 | 0.51 | 0.74 | 0.00 |
| StandbyRecord | 1583 | 0.96 | 0.36 | 0.00 | 1.20 | 0.00 |
| StandbyTimeout | 1454 | 1.49 | 0.28 | 0.00 | 0.74 | 0.00 |
| slowest 1%: HolderRecord | 1 | 1.65 | 1.80 | 0.00 | 2.85 | 0.00 |
| slowest 1%: HolderAttestation | 128 | 0.67 | 1.26 | 0.86 | 4.97 | 0.00 |
| slowest 1%: StandbyRecord | 1 | 1.26 | 0.65 | 0.00 | 1.62 | 0.00 |
| of those: HolderAttestation of node 283 (1% stolen) by node 259 (3% stolen), volume 609, 52 to 54 s | 34 | 0.00 | 0.45 | 0.95 | 6.72 | 0.00 |
| of those: HolderAttestation of node 171 (5% stolen) by node 137 (2% stolen), volume 632, 51 to 53 s | 32 | 2.08 | 2.80 | 0.65 | 1.23 | 0.00 |
| of those: HolderAttestation of node 305 (3% stolen) by node 429 (3% stolen), volume 614, 50 to 52 s | 31 | 0.13 | 0.51 | 0.27 | 8.80 | 0.00 |
| of those: HolderAttestation of node 347 (2% stolen) by node 429 (3% stolen), volume 614, 51 to 53 s | 6 | 0.45 | 3.27 | 0.42 | 3.70 | 0.00 |
| of those: HolderAttestation of node 214 (14% stolen) by node 176 (43% stolen), volume 690, 53 to 55 s | 6 | 0.70 | 0.48 | 3.33 | 3.00 | 0.00 |
| of those: HolderAttestation of node 138 (2% stolen) by node 178 (20% stolen), volume 618, 27 to 29 s | 2 | 0.01 | 0.15 | 0.89 | 1.43 | 0.00 |
| of those: HolderAttestation of node 137 (2% stolen) by node 480 (5% stolen), volume 632, 52 to 52 s | 2 | 0.07 | 2.24 | 0.51 | 6.10 | 0.00 |
| of those: HolderAttestation of node 480 (5% stolen) by node 171 (5% stolen), volume 632, 54 to 54 s | 2 | 0.00 | 0.76 | 3.52 | 5.04 | 0.00 |
| of those: HolderAttestation of node 296 (11% stolen) by node 44 (14% stolen), volume 605, 43 to 43 s | 1 | 0.00 | 0.75 | 1.26 | 2.26 | 0.00 |
| of those: HolderAttestation of node 333 (5% stolen) by node 343 (24% stolen), volume 611, 33 to 33 s | 1 | 0.01 | 0.61 | 0.81 | 1.93 | 0.00 |
| of those: HolderAttestation of node 343 (24% stolen) by node 333 (5% stolen), volume 611, 51 to 51 s | 1 | 0.74 | 2.73 | 0.69 | 2.96 | 0.00 |
| of those: HolderAttestation of node 342 (7% stolen) by node 503 (5% stolen), volume 612, 33 to 33 s | 1 | 0.11 | 0.64 | 0.26 | 1.37 | 0.00 |

| the median of 166 blocks, 0.28 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.22 | 0.31 | 4.97 |
| final, seconds after the first adoption | 0.74 | 0.83 | 4.97 |

The last 1% to adopt a block were on hosts that were 90% busy, and had 2.22 threads waiting for a CPU.

CPU time of the nodes' hosts: user 30%, low_priority 8%, kernel 18%, interrupts 3%, stolen 10%, disk_wait 0%, idle 31%.
Of 188 hosts, the most that one did: 94% busy, 808 Mbit/s sent, 71 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 252.01 | 197.03 |
| `chain-executor` | 12.49 | 21.54 |
| `peer-data` | 6.66 | 19.76 |
| `peers` | 169.94 | 224.43 |
| `sealing` | 113.52 | 300.20 |
| `tokio-rt-worker` | 46.27 | 105.01 |
| the mean process | 0.607 | 0.895 |

The busiest used 2.28 cores. The median had 274 MiB, and the largest 560 MiB.

| threads of 54 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `access-log` | 0.04 | 0.07 |
| `spool` | 0.19 | 0.11 |
| `tokio-rt-worker` | 3.66 | 2.19 |
| `zinvault` | 0.04 | 0.09 |
| the mean process | 0.074 | 0.047 |

The busiest used 0.16 cores. The median had 275 MiB, and the largest 667 MiB.
