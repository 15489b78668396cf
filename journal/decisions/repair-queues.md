# Queues, capacity and false alarms

## Problem

A review of version 2 found that repair and parity could stop for good, and that one operator could make every block slow:

- After an upgrade at 70% of the capacity, standbys took the rest. No shard and no replacement had room.
- 48 of 600 operators that answered heartbeats after 180 s kept the ledger in a mass failure, at no cost.
- Toggling `SetDiskFull` closed volumes and reconciled all of the operator's copies, at no cost.
- An operator without space had room in its repair window forever, so each block read the whole repair queue.

## Capacity

| option | result |
| --- | --- |
| Background standbys leave a reserve | Does not free a network that is already stuck, and uploads take the same space |
| Evict standbys whenever the reserve is touched | Uploads would then remove the protection of saved files |
| **Reserves against uploads and standbys, and eviction only for a waiting repair or shard** | Chosen |

The first two were rejected on paper. The cost is an eighth of the capacity. In ledger tests on twelve operators, a stuck network
repairs a dead operator within 7.5 minutes of the upgrade and then completes its parity.

The first test did not get stuck under version 2. It had one block in each tick, so groups always saw the freed space before the standbys.

## False alarms

A penalty for each late heartbeat would hit the honest side of every partition, and would turn early repair off for a data centre
that flaps before it dies. Each operator therefore has a budget of two deadlines a day, which only alarms with consequences use up.
A coalition that always answers late gets three alarms from each half, and then starts no repair. Returning within the grace period was
the same attack with a longer cycle, and shares the budget.

In 300 blocks, one toggling operator of twelve closed 154 volumes under version 2, and closes 9 now (ledger test).

Groups no longer wait for the end of a mass failure, but for the end of the repair queue. Drawing signers only among operators
without repairs was rejected: those that stall repairs get none, so all six signers would be saboteurs.

Overdue audits are bounded by opening no more. Dropping the surplus instead would let accomplices' overdue demands displace a real one.

## The work of a block

Due operators come from an index of timers. Repairs are assigned when a request or a running repair changes, and groups and
background standbys once in each tick. A bound on skipped requests alone would let 32 volumes that nobody can take block the queue, and
deferring those would rewrite each of them forever. Each queue therefore has a cursor in the state.

A block that draws an operator still reads all operators, as does the one that fixes a voter set. An audit reads its operator's volumes.

Measured once with the ledger's `failures` benchmark in the test profile, for 600 operators and 40,000 volumes. The first row includes the
gains of the cached pace and voter set hash.

| CPU for a block, median and maximum | version 2 | version 3 |
| --- | --- | --- |
| no records | 2.1 and 3.0 ms | 0.12 and 0.62 ms |
| 150 operators toggle `SetDiskFull` | 248 and 398 ms | 1.2 and 11 ms |
| 60 silent operators and a full one | 77 and 354 ms | 0.22 and 281 ms |

The last maximum remains: at the start of a mass failure, a block changes 4,096 volumes and serves 1,024 requests.
