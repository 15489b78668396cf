# The rate of a real repair

## The question

The archive's limit assumes that the survivors repair at their sealing rates. Only the simulator had shown that. Do 100 real operators with 4 GiB
each reach 70% of their machines' rate when a tenth fails under load? One machine has too few cores for the answer.

## The run

100 operators had a host of two cores each, with IFMA, and emulated delays of 0 to 200 ms. Eight more hosts ran the gateways. The profile was `production` with
`volume_bytes` of 128 MiB, no standbys, `deadline_ms` of 100 s, `grace_ms` of 20 s and `parity_wait_ms` of 60 s. The code was that of the commit "Divide a repair
evenly among the survivors", before the faster blocks. The steps were those of `scripts/repair-rate-test.sh`, except that ten hosts were stopped from outside.

The network took 128 GB, and parity covered 535 of 616 volumes when the ten operators were killed, under 3,333 uploads a minute. Every upload got its receipt.

| | |
| --- | --- |
| The limit: `cargo bench -p zinvault-seal --bench peer` on both cores, divided by four rounds | 30 MB/s a host, so 20 s for the 53 GB in 264 copies |
| From the first assignment until half, 90% and all survivors had finished | 56, 84 and 115 s |
| Rate | 5.1 MB/s a survivor: **17% of the limit** |
| From the kill to three final copies of every volume | 221 s |

This was the only run.

## Where the rest went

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

## What stands in the way

A repair of three copies for each survivor ends with its largest copy on its slowest host. At 400,000 volumes each has 250, and the tail is one of them, so the 11.7 MB/s
matter more than the 17%. Next are a run with the pause on hosts of four cores, the largest volumes first, and no second replacement while the first one's records still grow.

The archive's limit would be too high by the same factor on such hosts until a failure has tested the rates. The estimate did not fall after this repair beyond the lost tenth, since
most survivors had fewer than the four copies that a test needs.
