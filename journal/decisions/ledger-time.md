# Durations in time

## Problem

Version 1 has one block every 10 s and counts most durations in blocks or in multiples of the block interval. At 0.75 s
a block, unchanged counts give (calculated):

| | version 1 | same counts at 0.75 s |
| --- | --- | --- |
| deal lifetime; challenge lifetime | 400 s; 320 s | 30 s; 24 s |
| answer to a demand | 200 s | 15 s |
| time to double the capacity, and so to buy a third of the weight | 9.6 days | 17 hours |
| half-life of the producers' pool | 58 minutes | 4 minutes |
| refresh writes of one operator | 2.3 GB a day | 30 GB a day |

Scaling the counts does not help, because the pace follows link delay and varies eightfold.

## Which clock a deal expires in

| option | why not |
| --- | --- |
| Block timestamp | A stall of seven minutes expires every acknowledged upload, and one late block empties the replay window |
| Ledger time in milliseconds, in a new field | A second deal encoding in signatures, batches, the staging log and the upload header. Each holder needs two expiry rules around the upgrade |
| The same field, with a flag bit for milliseconds | Every height then sorts below every time. Staging compares expiries, and would drop acknowledged version 1 uploads at the upgrade |
| **Ticks:** ledger time in whole time units, continuing from the height at the upgrade | chosen |

In version 1 a tick is a block, so both versions share the encoding and every comparison. A deal that was signed for 40
more blocks lives for 40 more ticks, which is the same 400 s. The price is a resolution of 10 s, and lifetimes that no
longer stretch threefold on an idle chain.

Two faults appeared while working this out:

- The first block of version 2 could have its parent's tick. The parent has already dropped the deal ids whose window ends
  at that tick, so such a deal could be charged twice. The migration now makes that block start a new tick.
- A deal entry records its height but not its tick, and a holder must restore the plaintext of a deal that a reorg dropped
  for as long as the deal lives. The state therefore keeps the first height of each of the last 160 ticks (2.6 KB).

The replay window had one segment for each block, and a look-up reads each segment's filter: 1,070 instead of 80 at 0.75 s
(calculated). The segments of a tick are merged when it ends, which leaves about 93.

## Deadlines need several producers

After a stall, any timestamp within the stall is valid, so consecutive blocks can each advance ledger time by its
maximum of 18 s without taking any real time.

- A block count and a producer set in every deadline would add fields to each obligation, copy and volume, and a second
  key to the timer index.
- A maximum step in proportion to the block interval would slow ledger time whenever blocks come in bursts, as they do
  while finality waits out its timer. That is during a failure, when repair must not be late.
- **Chosen:** ledger time stays within three quarters of a deadline of the *confirmed time*, which three distinct
  producers, or fewer with over a third of the weight, have reached. Every deadline gets the rule without knowing of it.
  Short deadlines compare with the confirmed time itself. The weight clause keeps time running on a network of three.

In the test, two producers make 100 blocks over a day of timestamps and fail no audit.

## Payouts and refresh

A block pays for its parent's duration. With its own duration, a producer would gain by stamping its block late.

The refresh window is in proportion to the tip's duration, and at most the 256 chunks of a time unit, so that the first
block after a quiet does not wait for a longer one. Odds do not depend on the number of tickets.

`tests/rules/durations.rs` measures seven durations and rates at 0.3 s, 1 s and 10 s a block.
