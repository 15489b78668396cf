# Deadlines for audits and repair

## Problem

A reboot of 12 block intervals must cost nothing, and a dead operator's copies must be replaced within 90. The ledger
cannot tell the two apart until time has passed. Storj and Sia notice a dead host after about four hours, and Filecoin
audits a sector daily, so none of their schedules fits.

## The deadline

Detection is a co-holder's spot check, at most 6 intervals after the failure. Its demand waits up to 3 for an idle block.
The table is calculated.

| Option | Result |
| --- | --- |
| Scheduled audits alone | Up to 360 intervals before the deadline even starts |
| A deadline of 6, then a long grace period | Every reboot suspends an operator and starts 200 repairs, and volumes with waiting receipts have no grace |
| A deadline of 20, then 8 of grace while the replacement seals | Chosen: 8 intervals are left for catching up after the reboot |
| A deadline of 30 | After a 10% loss, 30 + 49 of sealing + 6 of burial leave 5 for detection |

On a test chain of ten operators with instant sealing, two that died on an idle network were replaced after 40 intervals
and lost their founder weight after 74. A pending lapse ends the idle pace, since an idle epoch alone lasts 72. With
40,000 volumes, the loss of 60 of 600 operators assigned 22 to 23 GiB to each survivor, or 49 intervals at 48 MiB/s.

Ledger time first advanced by up to 3 intervals in every block. One side of an even partition makes six slow blocks, and
the block after the heal is a seventh: up to 21 intervals, which would suspend the other side (calculated). A busy block
now counts for at most 1.8, and scheduled audits, which also run on idle blocks, have a deadline of 40.

## Status is derived

A copy's status is recomputed from its overdue obligations, its faults and its operator's state. If a return from
suspension reset the copy instead, a cheater could stay silent, return within the grace period, and repeat. For the same
reason a holder may replace its own lost copy only once in an audit period.

## The size of a scan's answer

A holder without the copy must seal the fraction required / expected of the range to find its hits, and each hit is a
proof of about 2 KB. The choice is 24 of 64 expected: 37.5%, with a false failure once in 300 million answers
(calculated). Forcing 56% at similar odds takes 72 of 128, which triples the hits that every node downloads.
That is enough against a CPU, and not against a GPU beside the plaintext. Protocol version 2 uses a
[storage estimate](storage-estimate.md) instead.

## Sealing during the deadline

The simulated loss of 60 of 600 operators took 913 s in one seed, against 900 allowed. In later runs,
the suspensions were final after 263 s, the greatest backlog of 24.8 GB took 580 s to seal, and round trips and burial
took the remaining 66 s. Assignment was already
even (the greatest backlog is 5% above the mean), and the grace period overlaps the sealing. The only idle time was
the first four minutes, in which 540 sealers waited for the deadline.

| Option | Result |
| --- | --- |
| A shorter deadline | Rejected: it is what makes a reboot free |
| Overlap repairs in the model, as a real node does | Would hide about 45 s of round trips (calculated), but changes only the model |
| Assign replacements for every operator that is silent under a demand | Rejected: every reboot would start 200 repairs |
| Do so only if the survivors need over 15 intervals to seal the loss | Chosen. At full size that takes about 20 silent operators at once |

Half of the repairs are now assigned after 101 s instead of 256 s, and the last is final after 767 s instead of 909 s
(simulated, the worst of four and of two seeds). The cost is that a simultaneous reboot of 20 or more operators wastes a minute or two of everybody's sealing.

A cancelled repair used to stay in the replacement's queue position. A coalition could then have moved all others ahead
by a minute of silence, so a repair that is no longer needed is now taken back.

The first version had two vulnerabilities. The producers of three consecutive blocks could omit everybody's answers and
become the only assignable operators, so the rule now applies only up to a fifth of the weight. And a replacement could
lower its capacity to get back more than it was charged, so the amount now follows its bond.

## Further measurements

The time from a failure until every volume has three final copies. Measured rows are single runs with small volumes, in
the dev profile on a shared 8-core machine unless they say otherwise. Simulated operators hold 200 full copies each and seal 48 MiB/s, on
slow links.

| Case | Method | Time | Deadline |
| --- | --- | --- | --- |
| 12 operators; a file's three holders destroyed at its receipt | Measured on version 2 | 34 s; a read from a standby took 0.2 s | 90 s |
| The same in the production profile, on 32 cores | Measured on version 2 | 285 s | 900 s |
| Dev profile; a file that only parity covers | Measured on version 2 | 35 s; a read took 2.3 s | 90 s |
| 7 operators; one dead and one saboteur | Measured on version 2 | 34 s | 90 s |
| 4 of 13 destroyed under load, two volumes with all their holders; sealing limits the repair | Measured on version 3, on 32 cores: `scripts/repair-test.sh 1800:150 30:600 1536KiB --operators 13 --profile production --set seal_rounds=8 --set volume_bytes=33554432` | 365 s | 900 s |
| 2 of 20 killed under load, with 4 GiB each under parity, on five hosts | Measured twice on version 5, from a [generated archive](../../docs/guide/devnet.md#an-aged-network), with a `deadline_ms` of 40 s | 88 and 98 s. From the first assignment the survivors reach [60% of their sealing rate](repair-rate.md), which **misses** 70%, and 72% while they have work | 900 s |
| `mass-failure --nodes 60 --operators 60 --blocks 30 --uploads-per-minute 200 --max-delay-ms 200 --sealing-percent 72` | Simulated once on version 5: each operator's share of 40,000 volumes | 813 s, no file lost. The receipts' p99 was 27 s | 900 s |
| `mass-failure --nodes 600 --operators 600 --blocks 30 --uploads-per-minute 2000` | Simulated on version 3, three seeds; two more were stopped after 751 and 713 s | 717 to 750 s, no file lost | 900 s |
| `mass-failure-sabotage`, 20 operators | Simulated on version 4 (f43870c), 100 seeds, without a limit on the sources' uplinks | At most 872 s | 900 s |
