# Version 5 at full size

## Question

Do the new pace, seals in the deal's block and releases on a report meet the main job's targets on 1,000 real nodes, and what does a node then cost?
Blocks come twice as often, and their cost and their crossing time grow with the voters, so neither 40 operators on one machine nor the simulator can tell.

## Method

The commands are in [the manual](../../docs/reference/performance.md#uploads). Each row is one run of 40 to 60 s at the peak, with no violation. Commit bf59a32 is the [earlier work](main-job-at-full-size.md) on version 4.
Hosts C were 125 of 8 cores, and hosts D 200. The *limit* of 1.9 s is counted as in that entry.

| links of 0 to 200 ms | commit | hosts; their stolen time | p50 | p99 | slowest | cores a node | blocks apart; forks | batches a second | fresh tickets | seals in the deal's block |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| independent | bf59a32 | C; 23% | 5.5 | 10.7 | 22.4 | 0.29 | 0.45 s; 1.3% | 232 | 1.9% | |
| | a2bfc6f6 | C; 23% | 3.5 | 9.2 | 16.8 | 0.37 | 0.24 s; 2.9% | 388 | 1.0% | 27% |
| | **b54c70af** | D; 13% | 2.0 | **4.6** | 8.2 | 0.33 | 0.14 s; 0% | 282 | 3.7% | 95% |
| the same, 60 operators frozen | b54c70af | D | 2.1 | 4.8 | 7.8 | | | | | |
| sphere | a2bfc6f6 | C; 24% | 5.8 | 11.5 | 17.1 | 0.30 | 0.47 s; 8.5% | 323 | 1.0% | 48% |
| | **b54c70af** | D; 14% | 3.8 | **5.4** | 7.4 | 0.26 | 0.31 s; 0.8% | 266 | 4.7% | 98% |

The last four columns of the first b54c70af row include the time of the freeze, and the last column counts one host's uploads.

Only the first two rows compare versions on equal hosts: version 5 was 2.0 s faster at the median and 1.5 s at the p99, for a quarter more CPU. Between a2bfc6f6 and b54c70af both the code and the hosts changed,
so their shares of that gain are unknown. On hosts with 8% stolen time, bf59a32 had 4.2 and 6.0 s, and 5.5 and 7.5 s on the sphere.

## What failed

- Hosts C made version 5 look like a regression until the control ran on them. A figure at this size needs its hosts' stolen time beside it.
- On them an acknowledgement waited 0.3 s for its preseal and then mostly went without, and the witness closed its window before the candidates arrived. Both waits changed before b54c70af.
- The run on links of 0 to 2 s gave no waits. The hosts of the nodes stopped 12 s after the load, before its last receipts, so the generators wrote no samples. Its blocks were 1.0 s apart, reached 90% of the nodes in 0.28 s, and were final after 0.8 s.
- For the same reason, the freeze's repair was not timed, and only 96 nodes were compared at the end of that run. The sphere's run compared all 1,000.

## What stands in the way

- **The k blocks are now hidden on independent links.** An upload waits 0.07 s for them after `Saved`, and 0.9 s for `Saved` itself: the stored copies, their attestations and a standby.
- **The tail lies there too.** The p90 is 2.6 s, but the slowest 1% wait 4.1 s for `Saved`. A tenth of the hosts lost over 27% of their time. That sealers on those hosts are the cause is a guess: the samples do not name an upload's holders.
- **The transfer** takes 0.68 s, where the links need 0.47 s. The rest is the batch interval, the preseal and the syncs.
- **On the sphere** a block is final 1.1 s after its adoption, and the proof stage takes 0.74 s. Votes to a few collectors are untried. Its slowest 1% are files of 3 MB on average.
- **Slow links** have blocks 1.0 s apart although they cross in 0.28 s.

## Tables

### b54c70af, independent links of 0 to 200 ms

19219 receipts in the period; 31938 uploads, 0 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 276855 bytes, and that of the slowest 1% 1183804. Filings were saved at 92.7 MB/s.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 2.04 | 2.63 | 4.59 | 8.19 | 2.15 | 5.73 |
| spool | 0.00 | 0.02 | 0.04 | 0.33 | 0.01 | 0.01 |
| lookup | 0.00 | 0.00 | 0.01 | 0.26 | 0.00 | 0.00 |
| transfer | 0.63 | 1.09 | 1.72 | 5.43 | 0.68 | 1.05 |
| deal_block | 0.12 | 0.29 | 0.60 | 1.24 | 0.14 | 0.17 |
| saved_block | 0.84 | 1.09 | 2.78 | 5.80 | 0.90 | 4.10 |
| confirmation | 0.00 | 0.23 | 0.48 | 0.93 | 0.07 | 0.02 |
| proof | 0.34 | 0.47 | 0.59 | 0.74 | 0.35 | 0.38 |
| generator | 0.00 | 0.01 | 0.02 | 0.21 | 0.00 | 0.01 |
| receipt, light accounts | 2.04 | 2.57 | 4.82 | 7.05 | 2.14 | 5.62 |

| the median of 400 blocks, 0.14 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.18 | 0.20 | 0.38 |
| final, seconds after the first adoption | 0.54 | 0.56 | 0.78 |

The last 1% to adopt a block were on hosts that were 57% busy, and had 0.38 threads waiting for a CPU.

CPU time of the nodes' hosts: user 15%, low_priority 1%, kernel 12%, interrupts 3%, stolen 13%, disk_wait 0%, idle 56%.
Of 220 hosts, the most that one did: 84% busy, 428 Mbit/s sent, 42 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 159.34 | 34.54 |
| `chain-executor` | 11.11 | 7.40 |
| `peers` | 97.52 | 52.78 |
| `sealing` | 21.18 | 22.66 |
| `tokio-rt-worker` | 32.41 | 29.13 |
| the mean process | 0.325 | 0.153 |

The busiest used 1.35 cores. The median had 167 MiB, and the largest 461 MiB.

| threads of 60 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.22 | 0.15 |
| `tokio-rt-worker` | 4.60 | 2.76 |
| `zinvault` | 0.05 | 0.14 |
| the mean process | 0.082 | 0.052 |

The busiest used 0.23 cores. The median had 244 MiB, and the largest 738 MiB.

Freeze from 83 s to 105 s: 60 nodes, with holders of 4 of the 11 active volumes.

| uploads, in seconds | receipts | p50 | p90 | p95 | p99 | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| before | 21248 | 2.06 | 2.68 | 2.99 | 4.47 | 8.19 |
| onset | 10047 | 2.12 | 2.72 | 3.15 | 4.77 | 7.76 |
| whole | 10690 | 2.12 | 2.70 | 3.12 | 4.74 | 7.76 |
| after | 0 |  |  |  |  |  |

### b54c70af, sphere of 0 to 200 ms

13264 receipts in the period; 15293 uploads, 0 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 269926 bytes, and that of the slowest 1% 3048612. Filings were saved at 89.3 MB/s.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 3.76 | 4.47 | 5.43 | 7.43 | 3.86 | 5.78 |
| spool | 0.00 | 0.03 | 0.07 | 0.17 | 0.01 | 0.02 |
| lookup | 0.00 | 0.00 | 0.03 | 0.30 | 0.00 | 0.00 |
| transfer | 0.65 | 0.98 | 1.51 | 2.79 | 0.69 | 1.45 |
| deal_block | 0.54 | 0.77 | 1.49 | 1.88 | 0.57 | 0.75 |
| saved_block | 1.44 | 1.81 | 2.53 | 3.25 | 1.48 | 2.15 |
| confirmation | 0.32 | 0.69 | 1.17 | 2.15 | 0.36 | 0.72 |
| proof | 0.73 | 0.93 | 1.27 | 1.49 | 0.74 | 0.68 |
| generator | 0.00 | 0.01 | 0.03 | 0.16 | 0.00 | 0.01 |
| receipt, light accounts | 3.74 | 4.44 | 5.49 | 7.43 | 3.85 | 5.85 |

| the median of 131 blocks, 0.31 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.16 | 0.22 | 0.32 |
| final, seconds after the first adoption | 1.06 | 1.08 | 1.22 |

The last 1% to adopt a block were on hosts that were 48% busy, and had 0.17 threads waiting for a CPU.

CPU time of the nodes' hosts: user 11%, low_priority 1%, kernel 11%, interrupts 3%, stolen 14%, disk_wait 0%, idle 60%.
Of 220 hosts, the most that one did: 79% busy, 351 Mbit/s sent, 43 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 122.10 | 22.48 |
| `chain-executor` | 5.45 | 3.40 |
| `peers` | 87.59 | 39.97 |
| `sealing` | 18.46 | 18.27 |
| `tokio-rt-worker` | 20.03 | 18.17 |
| the mean process | 0.257 | 0.108 |

The busiest used 1.35 cores. The median had 139 MiB, and the largest 401 MiB.

| threads of 60 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.16 | 0.14 |
| `tokio-rt-worker` | 3.61 | 2.57 |
| `zinvault` | 0.04 | 0.10 |
| the mean process | 0.064 | 0.049 |

The busiest used 0.20 cores. The median had 142 MiB, and the largest 559 MiB.

### a2bfc6f6, independent links, hosts C

15001 receipts in the period; 16920 uploads, 45 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 272609 bytes, and that of the slowest 1% 479754. Filings were saved at 94.6 MB/s.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 3.49 | 5.46 | 9.22 | 16.79 | 3.85 | 10.77 |
| spool | 0.00 | 0.03 | 0.10 | 0.42 | 0.01 | 0.02 |
| lookup | 0.00 | 0.00 | 0.02 | 0.28 | 0.00 | 0.00 |
| transfer | 0.93 | 1.85 | 4.05 | 8.56 | 1.13 | 4.03 |
| deal_block | 0.34 | 0.72 | 1.20 | 3.34 | 0.40 | 0.55 |
| saved_block | 1.29 | 2.19 | 4.89 | 8.98 | 1.45 | 4.76 |
| confirmation | 0.32 | 1.01 | 1.50 | 2.13 | 0.41 | 0.56 |
| proof | 0.44 | 0.60 | 0.70 | 0.95 | 0.44 | 0.51 |
| generator | 0.00 | 0.01 | 0.04 | 11.88 | 0.01 | 0.35 |
| receipt, light accounts | 3.38 | 5.45 | 9.43 | 13.51 | 3.78 | 10.75 |

| the median of 186 blocks, 0.24 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.17 | 0.23 | 1.08 |
| final, seconds after the first adoption | 0.72 | 0.78 | 1.42 |

The last 1% to adopt a block were on hosts that were 86% busy, and had 1.35 threads waiting for a CPU.

CPU time of the nodes' hosts: user 24%, low_priority 4%, kernel 16%, interrupts 3%, stolen 23%, disk_wait 1%, idle 30%.
Of 145 hosts, the most that one did: 91% busy, 487 Mbit/s sent, 46 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 168.42 | 173.63 |
| `chain-executor` | 10.30 | 26.02 |
| `peers` | 111.13 | 200.13 |
| `sealing` | 39.71 | 108.76 |
| `tokio-rt-worker` | 30.41 | 82.02 |
| the mean process | 0.365 | 0.620 |

The busiest used 1.63 cores. The median had 162 MiB, and the largest 540 MiB.

| threads of 60 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.25 | 0.20 |
| `tokio-rt-worker` | 5.27 | 3.63 |
| the mean process | 0.093 | 0.069 |

The busiest used 0.19 cores. The median had 170 MiB, and the largest 637 MiB.

### bf59a32, independent links, hosts C

13382 receipts in the period; 15401 uploads, 0 refusals and 0 violations in the run.
The limit is 1.90 s. The mean file has 280301 bytes, and that of the slowest 1% 1379600.

| stage, in seconds | p50 | p90 | p99 | slowest | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| receipt | 5.54 | 6.87 | 10.71 | 22.39 | 5.70 | 13.55 |
| spool | 0.01 | 0.04 | 0.37 | 3.83 | 0.03 | 0.81 |
| lookup | 0.41 | 0.60 | 0.90 | 3.61 | 0.44 | 1.10 |
| transfer | 0.93 | 1.55 | 4.56 | 15.82 | 1.07 | 6.79 |
| deal_block | 0.42 | 0.89 | 1.39 | 2.81 | 0.48 | 0.97 |
| saved_block | 1.76 | 2.80 | 5.71 | 7.88 | 1.96 | 2.19 |
| confirmation | 1.54 | 2.35 | 2.90 | 3.40 | 1.48 | 1.23 |
| proof | 0.22 | 0.30 | 0.44 | 2.55 | 0.23 | 0.29 |
| generator | 0.00 | 0.01 | 0.13 | 1.08 | 0.01 | 0.16 |

| the median of 90 blocks, 0.45 s apart | half of the nodes | 90% | the last |
| --- | --- | --- | --- |
| adopted, seconds after the first adoption | 0.31 | 0.36 | 1.60 |
| final, seconds after the first adoption | 0.63 | 0.68 | 1.74 |

The last 1% to adopt a block were on hosts that were 86% busy, and had 1.40 threads waiting for a CPU.

CPU time of the nodes' hosts: user 18%, low_priority 3%, kernel 15%, interrupts 3%, stolen 23%, disk_wait 1%, idle 38%.
Of 145 hosts, the most that one did: 91% busy, 454 Mbit/s sent, 49 MB/s written.

| threads of 1000 nodes | running | waiting for a CPU |
| --- | --- | --- |
| `chain-driver` | 120.87 | 106.83 |
| `chain-executor` | 6.40 | 16.38 |
| `peers` | 87.73 | 134.25 |
| `sealing` | 36.65 | 68.10 |
| `tokio-rt-worker` | 36.16 | 101.90 |
| the mean process | 0.292 | 0.447 |

The busiest used 1.67 cores. The median had 140 MiB, and the largest 462 MiB.

| threads of 60 gateways | running | waiting for a CPU |
| --- | --- | --- |
| `spool` | 0.22 | 0.60 |
| `tokio-rt-worker` | 9.87 | 15.28 |
| the mean process | 0.169 | 0.272 |

The busiest used 0.36 cores. The median had 172 MiB, and the largest 615 MiB.
