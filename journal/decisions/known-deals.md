# A gateway that knows its accounts' deals needs no look-up

## Problem

On 1,000 nodes the look-up of an earlier deal took 0.40 s of every upload, and [109 requests](sampled-lookup.md). For 9,000 gateways that is about 1,600 open
connections at each operator (calculated). Its sample was also a weaker guarantee than the quorum that it replaced.

## Options

| design | saves (calculated) | why not |
| --- | --- | --- |
| Holders refuse a file that their own index lists | 0.40 s and the requests | Three colluding holders could charge twice: 3.7% of the volumes, with a third of the capacity |
| The same, and the ledger refunds a proven duplicate | 0.40 s | Someone must still look, and a client that crashes first loses the refund |
| [Acknowledge during the look-up](early-transfer.md#what-stands-in-the-way) | 0.3 s | A batch waits for its slowest signature, and the requests stay |
| A hash of each account's deals in the state | 0.40 s and the requests | It covers no deal from before the upgrade, and a release must subtract from it |
| **Compare the known deals with the account's total of charges** | 0.40 s and the requests | chosen |

The ledger has kept that total since version 3. It refunds only unsaved deals, and no price is zero. So if distinct saved deals add up to the total in a final state, there are no others.
That needs no new rule and no honest operator. A deal that is newer than the state is rejected as a replay, like one that is newer than a look-up.

A busy account always has unsaved deals in the newest state. The gateway therefore keeps three states, and compares an earlier one once those receipts have arrived.

The deals of other processes come from the catalog, which has no heights for its own charges. Such an import counts only if its sum equals the total of a state that was read after it.
It trusts the account's own catalog: a listed charge that was never made could hide an unlisted deal of exactly the same price.

## Result

Commits 420fea2 and ce636d0 ran alternately on one machine of 32 cores, with 40 operators, 1,000 accounts on two gateways, links of up to 200 ms, and 18 s of 10,000 uploads of 8 KB a minute. In seconds:

| links | commit | mean of look-up and transfer | p50 of the receipt | p99 |
| --- | --- | --- | --- | --- |
| independent | before | 0.90, 0.62, 0.85 | 3.73, 4.33, 5.09 | 5.18, 6.61, 6.56 |
| | after | 0.60, 0.68, 0.50 | 4.03, 4.23, 3.54 | 5.07, 5.64, 5.36 |
| sphere | before | 0.84, 0.79, 0.88 | 4.43, 4.39, 4.56 | 6.08, 5.35, 5.46 |
| | after | 0.56, 0.51, 0.47 | 4.06, 4.80, 4.30 | 6.58, 6.81, 6.38 |

The look-up's own p99 fell from 0.5 to 0.8 s to 0.01 s, and the CPU time of all processes by 8%. **The whole wait shows no clear gain here, and on the sphere all three p99 are worse.**
A run has about 45 blocks and its own random links, so the lottery varies by more than the 0.3 s saved. Nothing in the change touches the later stages.

## What stands in the way

- A gateway that has been idle for 2 s first asks for the order of volumes, which takes a round trip.
- An account with a deal that its catalog lacks, such as one of a killed `put`, needs look-ups until that file is stored again. So does one with over a million files, after a restart.
