# Release on a report

## Problem

With 60 of 600 real operators frozen, the p99 was 21.2 s. The [probes](silent-and-slow-holders.md) noticed a frozen holder in about a second, but the deals
that its volume had recorded waited 15 s for their [release](release.md), and those of a frozen standby 2.5 s. The target allows a failure about 1.5 s in all.

## Options

| option | outcome |
| --- | --- |
| One holder's report after 1 s releases the deals | Prototype (`journal/version-5-failures.patch` of commit 3b94746). With half the needed CPU, the simulated p99 rose from 12.5 to 18.3 s. One link that becomes longer looks like a freeze for 4 s |
| **All other holders must agree** | Chosen. The slower of two detections costs about 0.1 s. One holder still suffices after 4.4 s, or if both others are silent |
| A standby takes the failed holder's position | Rejected on paper. It needs no second transfer, but two holders and a standby could then make a volume their own |
| The holders pass the deals to another volume | Not built. It saves the client's round trip, and the new holders would still wait for the release's block |
| Refuse uploads for a silent standby | Not needed. It lapses on the report of all three holders, and the waiting deals are saved in that block. With a fifth frozen, three volumes in four would have refused |
| Refund the reporter once the heartbeat is overdue | Not built. It needs a list for each operator, and saves one slot for 115 s |

A report names its tip's timestamp and counts for 10 s of timestamps. Ledger time stands still in a partition, so a report from its start would apply at its end.

**Probes overlap.** One probe at a time needed its interval, two round trips and 0.4 s. With eight a second, a gap in the answers shows by itself, and a growing queue makes no gap.
On 100 real operators, the reports left 0.56 to 0.87 s after a freeze.

**The sender had four waits of its own:** one further block, an admission request, a new order, and 5 s for a batch that was acknowledged but could no longer be recorded. It now
sends at the release's block, also cancels its transfers to that volume, and has opened a connection to the spare one. That news comes from one near node, which could use it to steer uploads,
so it is ignored for ten minutes once an order contradicts it. These changes were not measured singly.

## Results

[Performance](../../docs/reference/performance.md#failures) has the real runs. Simulated, 100 operators at the peak, one seed each, for the uploads from 10 s before the fault to 20 s after:

| p99; slowest, in seconds | version 4 | reports, at version 4's pace | with version 5's pace and preseals |
| --- | --- | --- | --- |
| no fault (p99) | | 5.2 | 3.6 |
| 10% frozen | 21.1; 22.5 | 7.4; 10.4 | 4.7; 7.4 |
| 20% frozen | | 7.3; 9.7 | 7.0; 10.6 |
| 5% slow | | | 4.3; 8.7 |

In the first real run, at the old pace, the slowest 1% were not the released uploads. They waited 4.4 s for blocks whose witnesses were frozen.

Real processes, 10 of 100 frozen: 7.9 s at the old pace, 6.2 s on commit a2bfc6f6, and 4.0 s on ab2c13e6, one run each.

**Without faults**, no simulated run closed a volume. Real runs of 100 operators closed at most three in 470 s, all during one pause of a host, which is at most 23 an hour.
Two runs of 1,000 nodes, whose hosts lost about 23% of their time, closed 5 and 6 in about 65 s each. That is about 300 an hour, and was before spare volumes got their longer timeout.
Only a volume with saved files stays in the state.

## What went wrong on the way

| finding | change |
| --- | --- |
| An operator at 10 Mbit/s answers probes in time, since they pass its files. One real upload took 28.8 s | A late offer, or a deal that lacks one sealer's record and attestations for 3 s, causes a report |
| That released deals in all three simulated shortages of sealing capacity, where the busiest holder is late first, and the last backlog drains alone | No such report while half the volumes are late or for 20 s after, while several holders have been late within a minute, or unless one sealer has most of the blame. In 18 runs of six seeds, no report released a deal |
| When a partition healed, votes arrived before the other connections. That caused 162 real reports, and closed 30 of 40 simulated volumes on the sphere | The probes start afresh after a time without certificates, and so does the count of failed offers. The same seed then closed none |
| Blocks that were certified before a partition become final during it, which let single holders report: eleven times on 100 real operators | Every report needs a recent certificate. That was not measured again |
| The restart of the probes first followed final blocks, so with 30% frozen it cost a further conflict wait | It follows certificates. The simulated p99 of 40 operators fell from 68 to 45 s, together with other changes to the pace |
| On 1,000 nodes whose hosts lost 23% of their time, pauses closed spare volumes too | Bulk volumes and distant spares wait 2 s longer |

## The reporter's own delays

On 1,000 nodes whose hosts were short of CPU, holders sent [about 140 reports](saving-at-full-size.md) of healthy sealers in a minute. A reading of the code found three ways in which a holder blamed another for its own delay.
Unit tests reproduce the first and the last. Their share of those reports is not known.

| way | change |
| --- | --- |
| Up to 250 ms between two assessments counted as silence, although they are due every 125 ms | At most 125 ms counts. A holder that runs on time reports as early as before |
| A pause moved the time of the unanswered probe, but not that of the last answer, from which a silence also counts | It moves both |
| Three offers that timed out during the holder's own pause made it report alone | A pause of 2 s restarts that timeout |

Discounting all the time by which an assessment was overdue failed: assessments lie on a grid, so a holder that ran every 250 ms could count almost nothing, and did not report a frozen co-holder in the test.

The opposite case remains. A co-holder that gets no CPU for half a second looks frozen to both others, and nothing tells them apart before it returns.
`co_holder_that_gets_no_cpu_for_a_second_is_not_reported` is expected to fail.

## A coalition

The reports give no new power: one holder could always close a volume by a report, and release its deals by withholding an attestation. A report keeps its charge.
The table has the share of the bytes in volumes that only a coalition of a quarter holds.

| the coalition | version 4 | version 5 |
| --- | --- | --- |
| reports every mixed volume before its first deal; a month in the ledger's `share_tests`, with 96 and with 600 operators | 3.5%, 3.6% | 2.8%, 3.5% |
| reports it at its first deal, and attests nothing; three seeds | 0%, 1.2%, 0.6% | 1.6%, 1.2%, 0.6% |
| only withholds its attestations; one seed | 0.7% | 0.3% |

The last two rows are `dishonest-holders --set volume_bytes=8388608 --uploads-per-minute 1000 --max-delay-ms 200 --blocks 60`, where fair draws give 1.2%.
The second strategy does better than before in one seed, probably because version 4 charged it for the report and again for the release. The first avoids that under either version, and stays the best.

**Honest reporters still pay one slot** for each lost volume, unless the ledger already shows the other as silent. With 10 of 100 frozen, 17 to 18 operators were charged, against 29 under version 4 (simulated).

## What stands in the way

- **30% frozen.** Above a quarter, no lock quorum exists, and each k blocks take the conflict wait of 2Δ: 24 s with 100 voters, and 32 s with 600. The guarantee against half of the weight needs that wait.
  The median upload took 62 s: half a wait until its block, one until `Saved`, and one for its proof. Spreading the k blocks over the wait, instead of making them at its start, might save one.
- **Slow links.** With 10% frozen, a tenth of the uploads waited 12 s for their deal's block, probably for frozen witnesses. With shorter witness timeouts, 30 real operators had a p99 of 31 s.
  The slowest were released uploads, which take two attempts of 12 s. In each, `Saved` takes 5.6 s, of which the check between the two farthest holders is 3.0 s.
- **After a partition**, the median was still 3.7 s instead of 2.2 s half a minute later, with every stage slower. [That entry](partition-recovery.md) has a cause.
- **An overload still closes volumes:** 25 in five minutes at half the CPU, a few of them because they were full, and 10 with a release. That was not compared with version 4 on real processes.
- **Three failed holders** have no reporter, so their deals wait 15 s. That is 0.1% of the volumes with a tenth frozen, and 0.8% with a fifth.
- **A pause of half a second** closes an active volume. Hosts that lose a quarter of their time have such pauses. `release-on-report-pause-margin.patch` waits up to 2 s longer for an operator that has just paused and returned.
  It ran twice beside the unchanged binary, with 3 of 12 real operators pausing for a fifth of 50 s (the measured build remembered a pause for 60 s, not 30 s). It closed 5 volumes instead of 9, but the p99 was 4.6 and 5.2 s instead of 3.6 and 3.9 s.
  Closing those volumes is what takes such an operator off the uploads' path, so the patch was rejected.
- **A released upload starts again**, so it takes its time so far, about 1.2 s, and a whole second attempt.

## Further measurements

100 operators ran on 8 hosts with 8 cores and IFMA, which lost 6% to 18% of their time to other tenants, and 10 gateways on one more. The load was 3,333 uploads of 280 KB a minute,
which is each operator's share of the peak. Links are ordinary and independent unless a row says otherwise.

Each row is one measured run of commit ab2c13e6, or with (1) of the earlier a2bfc6f6, with no violation. It covers the uploads from 10 s before the [fault](../../docs/guide/devnet.md#faults-under-load) to 20 s after its start.
The repair is that of the last affected volume, of which most are the small founding ones.

| Fault | Active volumes hit | p99 before | p99 | Slowest | Target | Repair |
| --- | --- | --- | --- | --- | --- | --- |
| 10% killed (1) | | 2.7 s | 4.3 s | 8.8 s | 5 s; 10 s | Not timed |
| 10% frozen | 2 of 4 | 3.9 s | **4.0 s** | 5.0 s | 5 s; 10 s | 33 volumes, 301 s |
| The same (1) | | 3.3 s | 6.2 s | 8.0 s | **Missed** | Not timed |
| The same on the sphere | 1 of 4 | 4.3 s | 6.4 s | 8.0 s | | Not timed |
| The same on slow links | 2 of 4 | 19.6 s | 41.7 s | 50.3 s | 35 s: **missed**; 60 s | 33 volumes, 318 s |
| The same with [witness timeouts that follow the mesh](../../docs/protocol/consensus.md#pace), 30 operators on 4 shared cores, 1,000 files of 140 KB a minute, one sealing round | 2 of 4 | 17.3 s | 31.0 s | 32.4 s | Not shown at 100 operators | Not timed |
| 20% frozen (1) | 2 of 4 | 4.5 s | 4.8 s | 7.4 s | 10 s; 29 s | 55 volumes, 322 s |
| 30% frozen, so that finality takes its [conflict wait](../../docs/protocol/finality.md#a-round) | 3 of 4 | 2.8 s | 78 s | 79 s | | 70 of 74 volumes when the run ended at 400 s |
| The same with [spaced blocks](conflict-wait-spacing.md), on 16 shared cores, with 2,000 files of 16 KB a minute | | | 63 s | 65 s | | Not timed |
| 5% with a slow disk, link or CPU, over all five minutes (1) | 1 of 4 | 4.1 s | 4.0 s | 7.1 s | 5 s; 15 s | |
| From 30 s after an even partition of 60 s | | 4.1 s | 5.9 s | 7.7 s | 5 s: **missed**; 10 s | |
| From 30 s after five minutes at half the needed CPU | | 4.3 s | 4.5 s | 4.9 s | 5 s; 10 s | |
