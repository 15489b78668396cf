# Admission control

## Problem

A holder that acknowledges more than it can seal misses the next block with its seal record, which adds a block
interval to every receipt of that volume, and in the end misses its deadline. Under twice the sustainable load the
surplus has to be refused quickly, in flat memory, without letting one account take everything.

## What is limited

| option | verdict |
| --- | --- |
| A token bucket at the declared sealing rate | Goes on admitting while the chain is idle or stalled, and the next block then records several blocks' worth. |
| A limit on the sealing queue | Reacts a block late: the queue fills only when a block records deals that were already acknowledged. |
| Bytes acknowledged and not yet recorded (chosen) | Exactly what the next block can hand to the sealer. A stall stops admission by itself. |

The budget is the sealing rate times the *sealing window*, `min_delay_ms - delay_bound_ms` (6 s in production). Each file
counts 4 KiB extra. Bulk files have a separate budget of six windows, in which one file counts for at most one, so a
16 GiB file excludes neither filings nor other large files. An entry holder stops at three quarters of a budget and a
co-holder at all of it, so most refusals happen before any byte is read.

The rate is the declared one until a block's uploads take longer than the window. It then falls to the measured rate, by
at most half per block, and recovers by 1/16 per block. A late block with almost no bytes is ignored, or one slow
`fdatasync` on an idle node would throttle it.

Memory has its own bounds: 64 MiB of small files in flight, 32 MiB of co-holder requests and 24 streamed files.

## Fairness

Equal shares among active accounts need a count of them, and waste the shares of the many accounts that send one file.
Instead an account may hold at most eight times the budget that is still free, the dynamic threshold known from
shared-memory switches. One account alone gets 8/9; *n* busy ones converge on 8/(8*n* + 1) each; an account with nothing
pending is admitted while anything is free. In the unit test, accounts that arrive one after another with unlimited
demand get 80, 9 and 1 of 90 files. Every block releases the reservations, so the order of arrival matters for one block
only. Many accounts of one owner defeat the rule; each needs a deposit.

The same reservations count pending prices against the balance and pending bytes against the disk. They are local: an
account can overcommit across operators, and the ledger then skips the unpaid deals.

## Under overload

Measured with 20 operators, production timing, one sealing round, 0 to 200 ms delays and 60 s of uploads, on 32 cores of
an AMD EPYC. Each cell has two runs, before and after the change of the batch interval, which is the same at this size.

| offered a minute | receipts a minute | receipt p99 | refusals | mean block interval | largest node | sealing cores |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 99,709; 89,621 | 83 s; 92 s | 0; 0 | 10.4 s; 10.3 s | 260; 290 MiB | 8.7; 8.7 |
| 200,000 | 136,496; 142,493 | 137 s; 146 s | 176,962; 698,359 | 10.1 s; 10.4 s | 651; 693 MiB | 16.5; 12.9 |

Refused uploads were retried and are timed from their first attempt. At 200,000, 55 and 1,487 uploads had no receipt
within the run's timeout of 150 s and are missing from the percentiles. The block pace held and refusals took 0.22 s at
p99, but memory is bounded rather than flat.

The sealing threads did 18 to 19 MB/s per core, the AVX2 kernel's rate; a machine of the same pool had no AVX-512. At that
rate 200,000 a minute (320 MB/s of copies) needs 17 cores for sealing alone, and the first run had no idle CPU. The second
spent a third of its time waiting for the disk, which takes every byte six times, staged and sealed. Everything outside
sealing costs about 3 ms of CPU per upload over all 20 nodes (calculated from the runs at 100,000); it is not profiled.
