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
