# Maintenance

## Problem

A model that tried to operate a node stopped it for the equivalent of 15 minutes. It lost all 110 MB of its copies after five to seven of them, and deleted its intact packs on its return.
[Two minutes](../bugs/storage/short-outage-costs-new-work.md) already cost new work and standby copies, because the ledger cannot tell a reboot from a death. An announcement can.

## Options

| option | outcome |
| --- | --- |
| No repair during a window | Rejected: two copies for two hours breaks the 15 minutes |
| Promote the replacements, keep the old copy on a list, and swap back | Rejected on paper. It needs a new index and chains of substitutes, moves weight twice, and lets a holder redraw its volume's standbys |
| **Repair as after a failure, but do not promote** | Chosen. It reuses the suspension, the queues and the deadlines. A checked replacement counts as a *substitute*, and no holder changes, so a window draws none |
| Seal substitutes before the node stops | Only where windows overlap. Everywhere, a restart would seal the operator's whole store again |
| A signal to stop announces a window | Not built. A shutdown of all nodes would wait for the weight limit |

Among 600 operators with 400,000 volumes, any two share about seven (calculated). So overlapping windows are normal, and the ledger itself decides when each volume has two other live copies. The command only waits for that flag.

A whole scan audit of each returning copy would put about 800 MB into blocks for 2,000 copies. Each gets a scan of a 24th and a share of 512 samples instead, about 20 MB in all (calculated).
That finds a deleted copy at once, and a partly deleted one only with some probability. The scheduled audits do the rest.

The substitute's fee is a day of the copy's pay. Sealing costs about a week's at the prices in `docs/protocol/audits.md`, but that would make a monthly window cost a quarter of an operator's income.

## Abuse

| attempt | rule |
| --- | --- |
| Repeated or chained windows | A budget of 3 hours that regains one in 50. In 60 hours, an operator that asked at every chance got at most 8 windows and missed at most 5 of 60 audits (ledger test) |
| Hiding a lost copy while answering heartbeats | Demands still run out, which suspends the copy and starts its substitute. Only the promotion waits |
| Announcing after a demand, a missed heartbeat or a fault | Earlier obligations and faults are not excused, and a silent operator cannot start a window |
| Timing a demand against an absent operator | A demand from within the window suspends only that copy, which a late answer keeps |
| Closing open volumes for a new draw | They count as full in the queue, as after a report |
| Filling the 2% | A coalition with weight w can keep w/50 absent. A third thus blocks only operators with 1.3% to 2% of the weight, and others for at most its burst of budgets. There is no queue of applicants |

An operator above 2% does not count toward its own limit. Requiring it to be alone would let 50 tiny operators block it for good.

## Results

In the ledger's model, restarting ten operators in turn for 200 s each assigned over 100 repairs without windows, and none with them. `docs/reference/performance.md` has the real runs.

## What stands in the way

- A standby copy is replaced after 250 s even in a window.
- The first start of the node ends its window, so a machine that starts the node at each reboot needs a new one.
- An absent operator stays a witness and keeps its weight, so its blocks wait like those of any silent one.
- A substitute gets spot checks and demands, but no scheduled audit.

## Further measurements

Each row is one run of about commit 37d30f20, in the optimized test profile on a busy machine. The peak's 280 KB and the sphere were not run.

| Every node is restarted in turn | Uploads a minute | p99 | Slowest | Repairs; standby changes |
| --- | --- | --- | --- | --- |
| In [maintenance](../../docs/operations/node.md#maintenance), down for 2 s | 20,000 of 12 KB | 3.4 s | 4.2 s | 0; 0 |
| In maintenance, down for 5 s | 1,200 of 32 KB | 3.4 s | 4.4 s | 0; 0 |
| With SIGTERM alone, down for 5 s | The same | 4.6 s | 5.0 s | 0; 42 |
| In maintenance, down for 18 s of the dev profile, which are 180 s in production; 7 operators without link delays | 600 of 32 KB | 1.9 s | 2.4 s | 0; 0 |
