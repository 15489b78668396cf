# A broken disk under a running node is a failure

## Problem

Model testers of fe01e26 found three cases in which a node stayed in good standing with a disk that did not work.

| fault | what happened |
| --- | --- |
| A damaged pack on a read-only disk | The scrubber logged `cannot heal a damaged copy` forever. After 120 time units the status still listed three copies |
| The replica disk fails, the chain's disk works | The node answered every heartbeat. Each copy then needs a demand, after three failed spot checks a minute apart, and one checker may have four open demands on a holder |
| Syncs hang | The executor stopped publishing views, so the node repeated its last one: `synced: true`, and no log line |

In each case the node knew, or could know, and no record said so. Protocol version 4 has the records: `ReportLoss` and `SetDiskFull`.

## Decisions

**Probes, not the timing of real syncs.** Real syncs flush up to 32 MiB, so their duration says little, and a node that takes no work has none
from which to notice a recovery. A probe writes one byte to an unnamed file. It runs on a thread of its own, because a hung call never returns its thread to a pool.

**A faulty disk is a full disk.** The monitor reports 0 free bytes. Admission, the repair scheduler and `SetDiskFull` already follow that figure.

**Loss reports, not silence.** A node with a dead replica disk could stop answering heartbeats. That needs no record for each copy, and a recovery
costs no pay. But its copies would count for 230 s more, and a read-only disk would give up copies that are intact. So errors lead to loss reports after 30 s.
A hang gets the 200 s of a silent operator first, since network storage stalls and returns.

**Only the own disk's failures count.** If healing lacks a source, the copy's intact parts may be the last ones, and a loss report would help nobody.

**A lost copy needs a scan before its next record.** The obvious fix, a loss report alone, is undone within a few blocks (read from the code): the sealing task
finds the complete version in the store and records it again, and the attesters' samples miss 4 KiB of damage. A list of bad copies in memory is
lost at a restart, and cannot be written to a read-only disk. So the rule follows the ledger, which shows the loss.

**The log queue is the project's own.** `tracing-appender` limits lines and not bytes, and drops the newest, which are those that explain an exit.

## What remains

- A node whose chain disk hangs while its reads work passes spot checks. Its copies are readable and count until it misses its hourly audit.
- Damage in a copy that nobody reads is found by the routine scan, which takes up to 20 hours for 600 GB.
- On an idle chain, nodes see a partition only when the tip is k blocks above the last final one. The first upload takes it there in seconds.
