# Repair against operators that lie and stall

## Problem

All repairs were assigned at once, by declared rates. In a ledger test with 30 operators of which three die, one that
declared 2^48 bytes a second got over 350 of 600 repairs, and turned early repair off because the sum of the rates
looked ample. It then declared 1 MiB/s, recorded made-up progress, and still had all of them 15 minutes later.

The target is tight. If a tenth dies and a quarter does nothing, 390 operators at 48 MiB/s need about 10 minutes for 11 TB
(calculated). They must never be idle, and stalled work must reach them before they finish.

## Options

| option | result |
| --- | --- |
| Cap the declared rate by the bond, and assign as before | The quarter still takes 28% of the work, and its last deadlines end after the 15 minutes |
| Measure each operator's rate on the ledger | Uploads at the peak show 0.5 MB/s for each operator, so no honest rate is on record before the failure |
| A window for each operator, refilled as copies are checked (chosen) | No rate has to be known. A staller holds at most a sixteenth of its own bytes, for one deadline |

The first two were rejected on paper. Windows also shortened the honest case: a fixed split ends with its slowest
operator, while a window gives the last work to whoever is free.

## Details that attacks forced

- **Sources that refuse.** For 12% of the repairs, every surviving holder is dishonest, and any honest replacement stalls.
  With probation for each stall, as before, all honest operators would have been excluded, from new volumes too. A stall now
  counts only for a volume's first replacements, each finished repair takes one back, and the count affects only repairs.
  Volumes that stalled twice go to the end of the queue, or they would occupy all windows.
- **Stalling at the end.** A coalition can work until the queue is empty and stall the last window, and then the retries,
  for which nobody is blamed. Retries therefore come in twos and threes, and 300 s after a suspension every unfinished
  repair gets a spare. Spares take only half of a window and come after all first attempts, so they use idle sealers.
- **A low rate buys a long deadline.** Below half of the median an operator is passed over, and a retry's deadline uses at
  least the median.
- **Four repairs share a node's rate,** so a deadline by backlog alone would fail the first of them (82 s allowed, 85 s needed).
- **A failed repair waited for the node to be half idle.** With a window that is always refilled, one failure in a partition
  would have lasted until the deadline. Retries now have two of the four slots.

## Results

Simulated, with 200 full copies for each operator, slow links, and a tenth of the operators dead. The time runs until the
last repair is final, and the limit is 900 s.

| case | operators | before | with windows |
| --- | --- | --- | --- |
| Honest survivors | 40 | | 628 s, worst of 4 seeds |
| A partition for 30 s of every two minutes | 20 | 786 s, one seed | 672 s in that seed, with attestations and heartbeats too; 690 s, worst of 12 at the new block pace |
| Two more partitions, aimed at the last repairs | 20 | | 715 to 801 s in 4 seeds |
| A quarter sabotages | 40 | | at most 896 s in 24 seeds, and 780 s at the median of 12; on ordinary links at most 774 s in 6 |

On seven real operators in the dev profile, with one dead and one saboteur, repair took 34 s of the 90 allowed.

The test with partitions had once missed its own bound of 780 s, when one happened to meet the last repair. Aimed on
purpose, two cost 25 to 110 s, and leave a margin of 99 s to the limit.

Under sabotage the worst seed leaves 4 s. The honest operators' sealing alone takes until about 700 s. What the rest of the
slowest seeds consists of is not known; volumes whose sources refuse can fill over half of the windows at the end, which
blocks spares. A run with 600 operators did not finish in 13 minutes on a 32-core machine.

With standbys and parity, sabotage, partitions and aimed partitions took 913, 838 and 953 s (simulated, 20 operators, one seed each).
Background standby copies and trailing spares took slots and rate from the needed repairs. A repair now preempts the former, and
the latter start only while fewer than two repairs run: 817, 711 and 825 s. The two changes were not measured separately.

Sabotage still misses 900 s in seeds 1 to 3: 1,051, 1,085 and 1,069 s (1,082, 1,070 and 1,141 s before). Volumes whose sources refuse
are decoded from parity in about 300 s, and the simulator reserves a full share of the sealing rate for such a slow job, which a
node's shared queue does not. With the unused rate given to the other jobs, the seeds take 884, 857 and 915 s.

## Sabotage in version 3

Simulated on 20 operators, in twenty seeds. The 13 honest survivors need about 680 s for the sealing alone (calculated).

| change, each on top of the last | seeds over 900 s | worst |
| --- | --- | --- |
| A node decodes a refused volume only after its other repairs. The simulator gives a slow job's unused rate to the others | 9 | 1,043 s |
| The simulator gives no rate to a job that waits for its first bytes | 4 | 919 s |
| Each stall halves what a volume's repairs take in a window | 1 | 911 s |

The first row looked finished on one seed (835 s). With 60 uploads a minute, five of its failing seeds took 686 to 839 s, which pointed at
the standbys' round trips. Windows of 240 s still failed three of those five. Quartering instead of halving changed the eight
slowest seeds by 9 s on average, and would let a saboteur take more retries. In the remaining seed, the first repair was assigned after 81 s.

Deferring the decoding has a price: volumes that only saboteurs hold, a tenth of the damaged ones, take over 900 s and are not counted.

On 13 real operators, whose sealing threads shared one core after four were destroyed, the repair took 365 s. Receipts in the
last ten minutes of that run had a p99 of 300 s, and blocks slowed to about 3 s; the shared core is the suspected cause. Reading all 4,735 files 1,024 at a time then
failed for 43. A network without failures cuts off such reads too, and none with 32 at a time. A repeat in the dev profile with 32 read all 1,852 files.
