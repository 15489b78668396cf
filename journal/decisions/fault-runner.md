# Fault runner

## Problem

The cluster tests inject fixed faults, and were written with the code that they test. The simulator mixes faults at
random, but has no gateway, file reads or real stores. Nothing checked what a client sees when random faults overlap on
real processes. A model that wrote none of the product built this runner from the documented promises.

## Decisions

Only the chosen options were built.

| question | choice | rejected option, and why |
| --- | --- | --- |
| Dependencies | The binary and its HTTP interface only | The client crate: a bug in it would be in the checker too. `zinvault verify` is product code, so receipts are also compared with the nodes' blocks. |
| When to check | Afterwards, from a history file | Assertions in the clients: a failure would leave no evidence, and the checks could not be tested on bad histories. |
| Fault choice | A shuffled list of all ten kinds, two at a time | Independent draws: ten draws miss 3.5 kinds on average (calculated). |
| Data loss | Two fixed nodes for each run | Any node after each repair: the schedule would depend on timing, and on the product's own claim of repair. |
| Retries | Until the first 202, never after | Resending an accepted upload would hide one that a gateway crash lost. |

A tenth of the uploads repeat recent bytes through either gateway, which tests "charged once" across gateways.

## Results

Measured on real processes: release build of a40869f, dev profile, `--duration 120`, two runs at a time on an overloaded
8-core machine. The runs say nothing about latency.

| `--seed` | `--operators` | `--rate` | saved files | successful reads | buried heights | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 7 | 400 | 844 | 3,594 | 108 | 0 |
| 2 | 7 | 400 | 842 | 3,393 | 122 | 0 |
| 3 | 10 | 2,000 | 4,149 | 6,982 | 126 | 0 |
| 4 | 7 | 1,000 | 2,235 | 5,134 | 141 | 0 |
| 5 | 7 | 1,000 | 1,918 | 4,133 | 111 | 0 |
| 6 | 10 | 1,000 | 1,925 | 4,014 | 120 | 0 |

Each seed ran once, and no check changed after a run. Seeds 1 and 2 were recorded before the checks were written, and
checked with `--check-history`. Their logs show that the faults took effect: paused receipts, loss reports, and
timestamps an hour ahead on the skewed node.

## Refused and failed uploads

No upload of those runs got 402, 410 or 429. Lowering the limits of the two gateways would have reduced the uploads that
are pending during faults. A third gateway therefore has a limit of 16 and one account that receives the price of five
files at a time. Each burst of 14 uploads exceeds both. One file of each kind of failure is sent again after the next
deposit. The others are abandoned, because sending all again would hide a failed deal that the deposit makes payable.

Measured as above, with 7 operators and `--rate 400`. Seeds 1 and 2 used the release build of 88ff936, and seed 3 a later
one. Seed 1 recorded its `setup` line too late, and was checked after moving that line to the start.

| `--seed` | saved files | 402 | 410 | 429 | sent again and saved | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 860 | 3 | 21 | 14 | 8 | 0 |
| 2 | 855 | 2 | 10 | 12 | 5 | 0 |
| 3 | 868 | 2 | 10 | 12 | 5 | 0 |

## Gaps

- Every 410 comes from an overspent balance, and every 429 from the limit on pending uploads.
- Unit tests show that each check fails on a bad history. The runner has not been tried on a deliberately broken binary.
- Seed 3 drew both partitions in one pair, so its two-way partition lasted only until the next command.

## A failure that came too late

Seed 9437, with 14 operators at 1,200 uploads a minute, restarted all processes while an unfunded upload was pending. The
gateway could not know whether it had sent the deal, so it withheld the 410 until any such deal had expired: 43 blocks,
or 130 block intervals on an idle chain, against the runner's limit of 90. The limit stayed. The client now signs small
deals for 20 blocks, although the ledger allows 40.

A check with corrupted histories also showed that the runner accepted two receipts of one upload that name different
blocks. It no longer does.
