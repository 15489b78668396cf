# Races in the real-process tests

The suite has about 180 tests that run networks in real time, so a chance of 1% in forty of them fails a third of all runs. Repetition finds
such a chance poorly: about 540 runs of these tests failed three times on an overloaded machine, and once from a race. The causes below were found by reading
each assertion for an order of events that makes it false while the product is right. Only the released checkpoint was observed.

| class | example | change |
| --- | --- | --- |
| A rule of version 5 that the test predates | A receipt does not wait for the last standby. A test killed the listed copies and expected `unreachable` | It waits for two standbys |
| A release in a healthy network | A released deal is recorded twice, and its receipt names another volume | Counts of payments leave released deals out, and the cheater's volume comes from the receipt |
| | An offline migration released the gateway's checkpoint, which was never sent again. The test counted its price, in one of seven runs | The sum of the catalog's prices leaves it out too |
| A setup that only probably arises | An account keeps to one volume, so 28 uploads were a single draw of holders | Each upload fills its volume |
| | The cheater sealed honestly in any closed volume | Only in the founding ones |
| A fault that races its effect | A kill after 1 s had to precede receipts at 1.4 s | Receipts are due after 7 s |
| | Three commands had the last 15 s of a term | They start once both terms are half over |
| A fault that is not atomic | The node created its replica directory again between a rename and a write | The test removes it and writes again |
| | Threads keep running after SIGSTOP until one of them receives it | The harness waits for the stop |
| A fault with a random side effect | SIGKILL can cut a write short, and the upgrade tests fail on any log line about damage | They stop a process before the kill, and tear one node's logs themselves |
| One state read by several requests | A block became final between the reads of the tip and of the final height | One status has both |
| State that outlives a test | The harness and `zinvault devnet` both kill after 10 s, so a slow node could keep its port | The harness kills the nodes first |

## What a loop of the whole suite found

Each of these failed once in about twelve passes beside other work.

| test | cause | change |
| --- | --- | --- |
| `openapi` | Compiling schemas between its requests let the upload advance, and a status then got `503` while the holders lagged. | The requests come first, and the gateway repeats the search. |
| A group with a withheld volume | The outsider probably closed a connection in use: it allowed 8, for 13 nodes. | It allows twice the nodes, and asks until it has a response. |
| `placement` | A volume that has just closed still takes files, so 48 files had under 12 volumes. | It saves files until it has 12. The parity test adds volumes for the same reason. |
| `put_races` | Resumed nodes read an upload from their sockets that the test expected to be only in the spool. | They are killed instead. |
| An offline upgrade | A killed node did not end within 30 s, probably because another thread had its id: there are only 32,768. | The harness compares the command line. |

## Margins

On a machine that ran other work too, no wait used more than half of its timeout, apart from those for a fixed part of a term.

| figure | limit | passing runs |
| --- | --- | --- |
| Longest pause of receipts in the rolling upgrade | 6 s | 0.9 to 2.3 s, in four runs |
| Replacement of a holder that deleted its copy | 90 s | 41 to 44 s |
| Repair beside a saboteur | 90 s | 31 to 32 s |
| Memory growth under floods | 128 MiB | 31 to 40 MiB |
| Bans under floods | at least 16 | 18 |
| The saboteur's lost deposits | over 100 | about 610 |

## What was undone

- Waiting for the bans, and for the saboteur's deposits, gave the product more time. Neither had failed, and the first had been [undone before](../bugs/other/flood-tests-under-load.md).
- Leaving released deals out of every list let the tests that expect no deal accept one.
- Stopping processes before each kill left the upgrade tests without any torn write.

## What remains

The tests state times in a profile that is ten times as fast as production, so they fail when the machine is overloaded. At a load of 500 to 1,300 on 32 cores,
a sync of one byte took 130 ms at the median and up to 1.7 s, one `put` took 44 s, and the rolling upgrade paused for 10 s. `nice` did not help: it changes nothing
for the disk, and Linux's autogroups share the CPUs between sessions before it applies. Data directories in memory were rejected, because the tests should see real syncs.
CI runs no compiler beside them instead.
