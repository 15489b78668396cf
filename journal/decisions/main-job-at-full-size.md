# The main job at full size

## Question

Where does an upload's wait go on 1,000 real nodes with a core each and 60 gateways, on both link models and on slow links,
before and after the near mesh, pushed receipts and sealing on arrival? One machine cannot answer it: the cost of votes,
look-ups and certificates grows with the number of voters, and 100 operators at the peak already fill 100 cores.

## Method

600 operators and 400 observers ran on 125 virtual hosts of 8 cores, and 60 gateways with their own accounts on 20 hosts of 4 cores.
[Performance](../../docs/reference/performance.md#uploads) has the commands. A load has 15 s at 2,000 uploads a minute and then the peak, and a table starts 5 s into the peak.
Commit 90ee085 is the protocol code of fe01e26 with the new link models, and with clients that already rank nodes by their round trips. Every run had no violation.

Two measurements had to be corrected first:

- The client delay acted only on the heads of requests and responses. A streamed receipt or a late signature would have crossed the link in no time. It now acts on every byte.
- All clients were at one point. Each host of gateways now has its own delays, or its own point on the sphere.

The *limit* counts 17 one-way delays between nodes and two to a client, at their mean: the file, the seal records, seven witnessed blocks, two vote steps and the proof.
Detours beat the mean on independent links, so it is a true bound only on the sphere.

## Results

Each row is one run, in seconds. Rows of one letter had the same hosts.

| links | commit | hosts; their stolen time | peak | p50 | p99 | slowest | cores a node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 200 ms, independent | 90ee085 | B; 6% | 50 s | 6.5 | 8.7 | 10.3 | 0.26 |
| | 145bd81 | A; 18% | 55 s | 5.2 | 10.8 | 18.6 | 0.34 |
| | **bf59a32** | B; 8% | 120 s | 4.2 | **6.0** | 7.7 | 0.27 |
| | bf59a32, 60 operators frozen | B; 8% | -10 to +20 s | 4.8 | 21.2 | 22.3 | 0.26 |
| 0 to 200 ms, sphere | 90ee085 (1) | B; 7% | 50 s | 6.9 | 9.3 | 12.3 | 0.26 |
| | 145bd81 | A; 15% | 50 s | 5.8 | 7.4 | 8.3 | 0.33 |
| | **bf59a32** | B; 7% | 50 s | 5.5 | **7.5** | 8.7 | 0.25 |
| 0 to 2 s, independent | **145bd81** | A; 17% | 65 s | 19.6 | **25.3** | 37.5 | 0.22 |
| 0 to 2 s, sphere, 100 operators | 90ee085 | 31 of B; 4% | 50 s | 69.0 | 99.5 | 123.5 | 0.35 |
| | **bf59a32** | 31 others; 5% | 50 s | 36.8 | **42.1** | 52.6 | 0.38 |
| 0 to 50 ms, sphere, 100 operators | 90ee085 | 31 others; 4% | 50 s | 3.7 | 5.2 | 6.2 | 0.51 |
| | **bf59a32** (1) | 31 others; 9% | 50 s | 3.5 | **4.8** | 5.3 | 0.54 |

(1) One host's samples were not collected, which removes 13% and 25% of the uploads. Its own check passed.

An earlier run of fe01e26 on 75 hosts had a p99 of 12 to 15 s, and 124 to 146 s on slow links. The first row shows that much of the former was a shortage of CPU,
so the gain on ordinary links is 8.7 to 6.0 s. With the ramp's first 5 s, the first host's gateways had a p99 of 10.4 s on 90ee085 and 5.9 s on bf59a32.
A first attempt with 100 operators on 13 hosts measured only that shortage: a p99 of 42 s, with threads that waited five times as long as they ran.

The costs: a node sends 25 Mbit/s to its peers instead of 14, and blocks have 259 batches a second instead of 153. Fresh uploads won 4.2% of the blocks, and 2.6% and 4.9% in the two runs
on the sphere; 90ee085 had 2.7%. A run of 50 s has only about 120 blocks. No height forked in any run of 145bd81 or bf59a32 whose first host reported.

The changes were not measured one by one at this size. Their own entries have the smaller runs: [stale batches](stale-batches.md), [data connections](data-connections.md),
[near mesh](near-mesh.md), [prompt records](prompt-records.md), [sealing on arrival](sealing-on-arrival.md), [pushed receipts](pushed-receipts.md) and [the early transfer](early-transfer.md).

## A small network gains nothing clear

Old and new ran alternately on one machine of 32 cores, three times each, with no violation. The figures are those of the second phase.

```sh
scripts/load-test.sh --operators 40 --clients 1000 --gateways 2 --profile production --link-delay-ms 200 --client-delay-ms 200 -- \
    --phases 500:15,20000:25 --mean-size 8000 --connections 4000
```

| links | commit | p50 | p99 | cores of all nodes |
| --- | --- | --- | --- | --- |
| independent | fe01e26 | 4.36, 4.67, 4.49 | 5.55, 5.96, 6.91 | 12.1, 12.0, 10.9 |
| | bf59a32 | 4.24, 4.38, 3.74 | 6.19, 6.21, 5.04 | 13.1, 13.5, 14.3 |
| sphere | 90ee085 | 5.18, 4.51, 5.14 | 6.91, 6.45, 6.53 | 12.4, 13.3, 11.6 |
| | bf59a32 | 4.98, 4.96, 4.76 | 6.05, 5.94, 7.41 | 15.9, 16.2, 16.2 |

The ranges of the p99 overlap, and the new commit uses 13% to 28% more CPU. The likely reason is that 40 voters already send to each other directly and files of 8 KB
need little sealing, so only the pace remains; that was not traced. On the sphere the machine's host was contended, and more so in the new commit's runs.

## What stands in the way

- **The pace.** An upload needs about eight blocks, which are 0.36 s apart although a block reaches 90% of the nodes in 0.13 s. That is 3.05 s of the mean of 4.27 s, and the slowest 1% differ
  mostly by long lottery intervals: 2.5 s in `confirmation` instead of 1.4. On one continent the links are four times shorter, blocks still take 0.36 s, and the p99 stays at 4.8 s.
  On slow links they take 1.7 s and reach 90% in 0.3 s. The pace is a ledger rule, and the timeouts that count blocks must change with it.
- **The look-up**, 0.4 s, is the round trip to the farthest operators of its sample. Only a check at the holders removes it.
- **The transfer**, 0.64 s, is three direct links and a sync.
- **On the sphere** no detour helps. Finality takes 0.9 s instead of 0.3 s, and the limit alone is 1.9 s.
- **A frozen holder** costs the 15 s until its deals are released. The p95 of that run was 6.7 s.
- **CPUs do not limit it** on hosts B, which were half idle. On hosts A, a tenth of which lost over 38% to other tenants, the slowest 1% waited 5.7 s for `Saved` instead of 2.1 s.

The hosts' clocks differed by up to 0.1 s on B and 0.3 s on A. The block tables count from the earliest clock, so they overstate by up to that much.

## Tables

### 90ee085, independent links of 0 to 200 ms

15050 receipts in the period; 17222 uploads, 0 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 286209 bytes, and that of the slowest 1% 680453.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 6.50 | 7.39 | 8.65 | 10.31 | 6.57 | 8.96 |
| spool | 0.00 | 0.30 | 0.98 | 1.76 | 0.08 | 0.23 |
| lookup | 0.68 | 0.85 | 0.94 | 1.50 | 0.64 | 0.72 |
| transfer | 0.70 | 0.95 | 1.44 | 3.01 | 0.71 | 1.26 |
| deal_block | 0.76 | 1.32 | 1.79 | 2.58 | 0.82 | 1.00 |
| saved_block | 2.10 | 2.85 | 3.58 | 4.59 | 2.17 | 3.04 |
| confirmation | 1.11 | 1.87 | 2.44 | 4.21 | 1.13 | 1.87 |
| proof | 1.04 | 1.32 | 1.68 | 2.41 | 1.01 | 0.83 |
| generator | 0.00 | 0.01 | 0.04 | 0.27 | 0.00 | 0.01 |

| the median of 103 blocks, 0.43 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.30 | 0.39 | 0.55 |
| final, seconds after the first adoption | 1.80 | 1.96 | 2.12 |

The last 1% to adopt a block were on hosts that were 48% busy, and had 0.14 threads waiting for a CPU.

CPU time of the nodes' hosts: user 19%, low_priority 2%, kernel 12%, interrupts 3%, stolen 6%, disk_wait 0%, idle 58%.
Of 145 hosts, the most that one did: 81% busy, 387 Mbit/s sent, 38 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 115.31 | 31.31 |
| `chain-executor` | 3.18 | 2.34 |
| `peers` | 86.06 | 46.33 |
| `sealing` | 18.65 | 21.42 |
| `tokio-rt-worker` | 31.11 | 32.90 |
| the mean process | 0.257 | 0.141 |

The busiest used 1.19 cores. The median had 114 MiB, and the largest 454 MiB.

| threads of 60 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.15 | 0.24 |
| `tokio-rt-worker` | 10.38 | 18.97 |
| the mean process | 0.176 | 0.323 |

The busiest used 0.31 cores. The median had 113 MiB, and the largest 189 MiB.

### bf59a32, independent links of 0 to 200 ms

38441 receipts in the period; 40601 uploads, 0 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 281738 bytes, and that of the slowest 1% 1259986.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 4.20 | 5.20 | 5.99 | 7.65 | 4.27 | 6.24 |
| spool | 0.00 | 0.02 | 0.05 | 0.40 | 0.01 | 0.01 |
| lookup | 0.37 | 0.57 | 0.64 | 0.77 | 0.40 | 0.43 |
| transfer | 0.59 | 0.92 | 1.50 | 2.75 | 0.64 | 1.02 |
| deal_block | 0.28 | 0.67 | 1.13 | 1.63 | 0.34 | 0.45 |
| saved_block | 1.31 | 1.84 | 2.42 | 3.03 | 1.36 | 1.66 |
| confirmation | 1.31 | 2.08 | 2.81 | 3.39 | 1.36 | 2.51 |
| proof | 0.16 | 0.20 | 0.25 | 0.39 | 0.16 | 0.15 |
| generator | 0.00 | 0.01 | 0.02 | 0.12 | 0.00 | 0.01 |

| the median of 316 blocks, 0.36 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.10 | 0.13 | 0.32 |
| final, seconds after the first adoption | 0.34 | 0.37 | 0.54 |

The last 1% to adopt a block were on hosts that were 64% busy, and had 0.65 threads waiting for a CPU.

CPU time of the nodes' hosts: user 19%, low_priority 2%, kernel 15%, interrupts 3%, stolen 8%, disk_wait 0%, idle 52%.
Of 145 hosts, the most that one did: 85% busy, 442 Mbit/s sent, 71 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 121.87 | 53.49 |
| `chain-executor` | 7.46 | 8.70 |
| `peers` | 78.18 | 70.50 |
| `sealing` | 23.24 | 30.87 |
| `tokio-rt-worker` | 36.69 | 51.56 |
| the mean process | 0.271 | 0.223 |

The busiest used 1.53 cores. The median had 150 MiB, and the largest 461 MiB.

| threads of 60 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.23 | 0.26 |
| `tokio-rt-worker` | 8.38 | 7.41 |
| the mean process | 0.145 | 0.131 |

The busiest used 0.29 cores. The median had 294 MiB, and the largest 738 MiB.

### bf59a32, sphere of 0 to 200 ms

15108 receipts in the period; 17296 uploads, 0 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 263237 bytes, and that of the slowest 1% 1041465.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 5.47 | 6.46 | 7.49 | 8.73 | 5.55 | 7.77 |
| spool | 0.00 | 0.03 | 0.08 | 0.43 | 0.01 | 0.01 |
| lookup | 0.34 | 0.52 | 0.58 | 0.78 | 0.37 | 0.39 |
| transfer | 0.56 | 0.74 | 1.10 | 2.93 | 0.58 | 0.76 |
| deal_block | 0.57 | 0.98 | 1.63 | 2.02 | 0.63 | 1.55 |
| saved_block | 1.68 | 2.28 | 2.68 | 3.29 | 1.74 | 1.90 |
| confirmation | 1.57 | 2.56 | 3.33 | 3.42 | 1.67 | 2.73 |
| proof | 0.53 | 0.81 | 0.90 | 1.00 | 0.56 | 0.42 |
| generator | 0.00 | 0.01 | 0.03 | 0.18 | 0.00 | 0.01 |

| the median of 104 blocks, 0.43 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.18 | 0.25 | 0.35 |
| final, seconds after the first adoption | 0.94 | 0.98 | 1.11 |

The last 1% to adopt a block were on hosts that were 55% busy, and had 0.41 threads waiting for a CPU.

CPU time of the nodes' hosts: user 18%, low_priority 2%, kernel 15%, interrupts 3%, stolen 7%, disk_wait 0%, idle 55%.
Of 145 hosts, the most that one did: 81% busy, 426 Mbit/s sent, 77 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 110.06 | 33.63 |
| `chain-executor` | 4.50 | 3.86 |
| `peers` | 79.76 | 55.17 |
| `sealing` | 20.07 | 27.56 |
| `tokio-rt-worker` | 29.80 | 33.82 |
| the mean process | 0.247 | 0.160 |

The busiest used 1.08 cores. The median had 137 MiB, and the largest 412 MiB.

| threads of 60 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.15 | 0.21 |
| `tokio-rt-worker` | 7.49 | 6.06 |
| the mean process | 0.128 | 0.107 |

The busiest used 0.27 cores. The median had 181 MiB, and the largest 658 MiB.

### 145bd81, independent links of 0 to 2 s

19969 receipts in the period; 22147 uploads, 0 refusals and 0 violations in the run.
The limit is 17.20 s. The mean file has 287406 bytes, and that of the slowest 1% 3601369.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 19.64 | 23.05 | 25.25 | 37.50 | 19.57 | 27.00 |
| spool | 0.00 | 0.02 | 0.10 | 0.45 | 0.01 | 0.03 |
| lookup | 0.39 | 0.59 | 0.66 | 0.81 | 0.41 | 0.44 |
| transfer | 4.17 | 4.81 | 7.43 | 19.61 | 3.97 | 7.29 |
| deal_block | 1.34 | 2.96 | 4.60 | 5.09 | 1.60 | 2.28 |
| saved_block | 8.47 | 11.26 | 13.54 | 14.39 | 8.60 | 10.04 |
| confirmation | 4.34 | 7.85 | 11.10 | 13.08 | 4.51 | 6.45 |
| proof | 0.45 | 0.52 | 0.70 | 0.88 | 0.46 | 0.45 |
| generator | 0.00 | 0.01 | 0.04 | 0.20 | 0.01 | 0.01 |

| the median of 33 blocks, 1.68 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.26 | 0.32 | 0.66 |
| final, seconds after the first adoption | 0.94 | 1.02 | 1.33 |

The last 1% to adopt a block were on hosts that were 71% busy, and had 0.79 threads waiting for a CPU.

CPU time of the nodes' hosts: user 12%, low_priority 3%, kernel 12%, interrupts 3%, stolen 17%, disk_wait 0%, idle 52%.
Of 145 hosts, the most that one did: 86% busy, 310 Mbit/s sent, 46 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 83.41 | 50.29 |
| `peers` | 64.70 | 65.81 |
| `sealing` | 36.94 | 49.80 |
| `tokio-rt-worker` | 26.23 | 47.30 |
| the mean process | 0.216 | 0.223 |

The busiest used 1.71 cores. The median had 138 MiB, and the largest 709 MiB.

| threads of 60 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.20 | 0.36 |
| `tokio-rt-worker` | 7.62 | 8.77 |
| the mean process | 0.131 | 0.155 |

The busiest used 0.31 cores. The median had 203 MiB, and the largest 763 MiB.
