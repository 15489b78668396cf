# Silent and slow holders under protocol version 4

## Problem

In fe01e26 only uploads revealed a failed holder. An entry holder reported a co-holder after three failed offers and 5 s, so a spare volume with a frozen
holder failed its first uploads. Nobody reported a frozen entry holder: the volume stayed active until senders had bypassed it for 16 blocks. A slow holder's
volume was skipped while a record was overdue, and active again as soon as it had caught up. One disk in ten with syncs of 1.5 s gave a p99 over 20 s.

## Design

- Holders of open volumes probe each other. The probe is an offer without deals, which fe01e26 also answers.
- Silence is judged by the measured round trip. A refusal is cheap and ends with the next answer, so it comes after about a second. A report
  charges an honest holder too, so it takes 4.4 s and a newly final block. Without that block, a partition would close every volume when it ends.
- Slowness is relative to the median of the other probed operators and the prober. An absolute limit would make all operators on one busy machine accuse each other.
- A report of slowness also needs a slow disk, or a delay beyond the round trip of the longest permitted link. A lesser delay causes only refusals.
- Only a slow disk makes an operator withdraw by itself, with `SetDiskFull`. That is the only record which also ends its standby copies. Queue delay or a
  lagging tip would make the busiest operators withdraw in an overload, one after another, and each would spend its budget for disruptions.
- A sender hedges after the mean time of its acknowledgements plus the greatest of that mean, four deviations, and twice the transmission time.
  That applies to files of up to 256 KiB, since a larger duplicate costs a slow uplink too much. During a longer transfer the sender checks that its entry holder
  still answers, which removed simulated waits of 50 to 117 s.

## Results

Simulated: 100 operators, links of 0 to 200 ms, 20,000 uploads a minute, before the near mesh, so that the p50 is 7 s. The frozen operators include
their share of the holders of active volumes. Seconds, for three seeds. The switches are in `journal/version-5-failures.patch` of commit 3b94746.

| | p99 of uploads from 0.5 to 20 s after the freeze: 10%; 20% frozen | p99 from 10 s before to 20 s after: 10%; 20% |
| --- | --- | --- |
| neither | 10.7 to 12.8; 17.4 to 23.1 | 24.7 to 27.2; 28.7 to 29.9 |
| probes | 8.9 to 10.4; 11.4 to 13.4 | 24.4 to 27.3; 28.9 to 30.9 |
| probes and the measured hedge | 8.4 to 10.6; 11.5 to 12.8 | 24.3 to 27.0; 26.7 to 31.0 |

The hedge alone changes nothing that three seeds can show. Most simulated gateways send too few files to measure anything.

Real processes: three networks of 60 operators at once on 32 cores, one sealing round, links and client links of 0 to 200 ms, 3,000 uploads of 40 KB
a minute, a tenth of the operators hit, three alternating runs, also before the near mesh. The runs with probes waited 4 to 45 times as long for the machine's host.

| uploads from 10 s before to 20 s after | p50 without; with probes | p95 | p99 |
| --- | --- | --- | --- |
| frozen | 7.3 to 8.3; 8.5 to 8.7 | 11.7 to 25.3; 12.2 to 24.4 | 27.0 to 28.0; 26.0 to 27.6 |
| syncs of 1 s | 7.0 to 7.8; 8.3 to 8.9 | 16.1 to 16.9; 10.8 to 15.4 | 17.7 to 20.7; 19.2 to 23.6 |
| a mix of slow CPUs, disks and links | 6.9 to 7.4; 8.0 to 8.5 | 8.7 to 15.8; 10.2 to 12.1 | 18.1 to 19.8; 17.1 to 20.3 |

**The p99 at a fault's onset did not improve.** More than 1% of that window's deals are already recorded when the fault is noticed, and
no record of version 4 frees them before `release_ms`. A second deal for the same bytes would be charged twice if the holder returned. So these rows need
[release on a report](release-on-report.md).

With the near mesh, the simulated p99 at the onset is 9.8 to 22.1 s with 10% frozen, and 24.0 to 27.2 s with 20%. With 30% of 60 operators frozen it is 98 s, and 107 s
without probes. On links of 0 to 2 s with 10% frozen it is 80 s, and 76 s without probes (one seed each).

**A lasting slow disk no longer shows.** With ten real operators, one of them with syncs of 1.5 s, the p99 is 5.3 s in the first 40 s and 5.1 s in the next, against 4.8 s before (one run).
At the onset, a slow disk can still cost 12 s, because the executor publishes a view only after three serial syncs. Publishing earlier needs an engine that knows which of its signatures are durable.

**Honest operators pay for reports.** A report charges its reporter too. With 6 of 60 operators frozen on slow links, 23 lost an open volume for a while, and 6 without probes.

**False reports**, as operators of 60 that were charged, in two simulated seeds. Without probes there are none (one seed).

| | any outlier is reported | present threshold |
| --- | --- | --- |
| half the needed CPU | 17; 23 | 0; 2 |
| the longest link goes from 0.2 to 2 s at once | 49; 54 | 23; 33 |

The threshold may cost latency. In two pairs of real runs with a fifth of 30 operators slow, the onset's p99 was 28.4 and 11.1 s with it, and 17.1 and 10.9 s
on an earlier commit without it.

Silence was also reported after 3 s, although a permitted round trip takes up to 4 s. A test with a link that grows to that length showed the false report. A
report now waits 4.4 s. The table predates that change, and the simulation was not repeated.

## Not built for version 4

[Release on a report](release-on-report.md) has what version 5 does about both.

- **Refusing uploads for a silent standby.** It lapses only through deals that wait for it. Those of the first 3 s wait 1.5 s longer on average, and a
  refusal costs 0.4 s of that (calculated). With a fifth frozen, three volumes in four would refuse at once.
- **An open connection from each gateway to a spare volume.** It saves one round trip of a hedge, and costs 9,000 idle connections that move with the order.

## Wrong guesses

- Time in which a co-holder was silent first counted as slow time too. After a partition, the first late answer then caused a report. A test found that.
- A holder that was itself paused saw all its probes as overdue. Its own pause is now subtracted.
