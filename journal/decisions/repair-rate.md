# The rate of a real repair

## The question

The archive's limit assumes that the survivors repair at their sealing rates. Only the simulator had shown that. Do 100 real operators with 4 GiB
each reach 70% of their machines' rate when a tenth fails under load? One machine has too few cores for the answer.

## The first run

100 operators had a host of two cores each, with IFMA, and emulated delays of 0 to 200 ms. Eight more hosts ran the gateways. The profile was `production` with
`volume_bytes` of 128 MiB, no standbys, `deadline_ms` of 100 s, `grace_ms` of 20 s and `parity_wait_ms` of 60 s. The code was that of the commit "Divide a repair
evenly among the survivors", before the faster blocks. The network was filled by uploads, and ten hosts were stopped from outside.

The network took 128 GB, and parity covered 535 of 616 volumes when the ten operators were killed, under 3,333 uploads a minute. Every upload got its receipt.

| | |
| --- | --- |
| The limit: `cargo bench -p zinvault-seal --bench peer` on both cores, divided by four rounds | 30 MB/s a host, so 20 s for the 53 GB in 264 copies |
| From the first assignment until half, 90% and all survivors had finished | 56, 84 and 115 s |
| Rate | 5.1 MB/s a survivor: **17% of the limit** |
| From the kill to three final copies of every volume | 221 s |

This was the only run.

### Where the rest went

| The survivors' time | Share |
| --- | --- |
| With an unrecorded copy, at 11.7 MB/s | 43.6% |
| Waiting for an assignment | 3.5% |
| After their last copy | 52.9% |

| Their CPUs | Before the repair | Its first 30 s |
| --- | --- | --- |
| Sealing threads, including uploads and parity | 15% | 49% |
| The node's other threads | 20% | 18% |
| The kernel and the tunnels between the hosts | 18% | 17% |
| Taken by other tenants | 13% | 12% |
| Idle | 34% | 4% |

- **The hosts had at most half of their CPU for sealing**, so 70% was out of reach on them.
- **Parity went on.** Short groups were merging, and 254 volumes got a new group during the repair. The ledger stops new groups only while repairs wait for a window, and these all
  fitted. A signer's fetching also lies outside the sealing threads' shares. It now pauses while its node seals a repair. That change has not been measured.
- **The copies were few and uneven.** The fill had overloaded the network, so volumes took late uploads far beyond their size: 157 MiB at the median and up to 606. With
  three copies each, the median survivor sealed 604 MiB and the busiest 1,147.
- **75 more replacements were assigned** when deadlines passed, which assumed the declared 25 MB/s. They started at 45 to 75 s, competed with the late ones, and some won.
  The last two copies were such restarts, of 451 and 467 MiB.

The guess before the run was that independent draws would be the largest loss, so draws now prefer operators at or below their share. A ledger test shows that the busiest
survivor then gets at most five copies for a mean of three. That does not help with copies of such different sizes.

## A generated archive

Filling by uploads caused most of that loss: uneven volumes, unfinished parity, and no budget for hosts with spare cores. The `aged_network` benchmark now seals an archive offline, with equal volumes
and finished groups. A small network from it showed three causes in the code.

| Cause | Change | By itself |
| --- | --- | --- |
| A draw preferred operators at or below the mean load of all, but drew only from the band. With idle operators outside the band, none was preferred | The mean is that of the band | The busiest survivor has four copies instead of five, for a mean of three (ledger test) |
| A node's four repairs shared its threads equally, ended together, and left them idle for an attestation, an assignment and four round trips | Ordinary repairs run by their deadlines, and the others fill the gaps | Not measured alone. Calculated: 3 s of 40 |
| A source decoded the 27 volumes of the parity group for each request, to see whether the peer is a custodian | It tests the volume's own copies first | Not measured alone. It was found on a wrong guess: the look-ups in the profile were the attester's, which visits all recent repairs at each event. That matters only at hundreds a second |

## The second and third run

The question was the same, with each operator sealing on one thread and having a second core for the rest. The run with 100 operators on 25 hosts was lost: generating 410 GB took 230 s, the load test then missed
its start time by two seconds, and too little machine time was left to generate them again. So these runs have **20 operators**, with the same 4 GiB each and the same share of the loss.

Five hosts of 8 cores ran four operators each, with delays of 0 to 200 ms and 667 uploads a minute. The profile was `production` with `volume_bytes` of 128 MiB, `deadline_ms` of 40 s, no grace period, and a declared rate of 13 MB/s.
`repair_backlog_ms` was 25 s, so that windows limit the assignment as they do in a large archive. The archive was `--volumes 192 --files-per-volume 478 --file-bytes 280000`. Each run killed two other operators.

| | Second run | Third run |
| --- | --- | --- |
| The limit: `cargo bench -p zinvault-seal --bench peer -- 4 4` on each host before the run, for one thread | 15.3 MB/s, from 12.6 to 17.4 | 14.5 MB/s, from 12.9 to 17.0 |
| Copies | 8.3 GB | 8.5 GB |
| From the first assignment until half, 90% and all survivors had finished | 41, 45 and 51 s | 40, 48 and 54 s |
| Rate for each survivor | 9.1 MB/s: **60%** | 8.7 MB/s: **60%** |
| From the kill to three final copies of every volume | 88 s | 98 s |

Every upload got its receipt. **The target of 70% is missed.** Of the second run's limit:

| Share | Went to |
| --- | --- |
| 60% | Repair |
| 18% | Survivors that had finished. A slow host's first window of three copies took 45 s, while fast hosts were done with four after 33 to 43 s |
| 0% | Waiting for an assignment |
| 22% | Working more slowly than the limit: 11.1 MB/s. The threads were busy for 78% to 100% of the time, with up to 1.5 of a host's cores taken by other tenants. Uploads took about 5%, and the first bytes came after about 2 s. The rest is probably cores shared with the nodes' other threads |

## What stands in the way

The tail is one copy of 10 s in a repair of 50 s. At 40,000 volumes it is one of 25, and the working rate of 72% is what counts. The simulator therefore ran with nodes at 72% of their declared rate; see the
[figures](../../docs/reference/performance.md#repair). It still shares the threads equally among repairs. The run with each operator's share of 400,000 volumes (`--archive-volumes 400000 --sealing-mb-s 450 --link-mbit-s 10000`) was stopped unfinished after 44 minutes. A smaller first window would shorten the tail, but only of repairs that are far within their 15 minutes.

The archive's limit would be too high by the same factor if operators declared the rate of their cores. [Drills](repair-capacity.md#drills) measure the whole path.
