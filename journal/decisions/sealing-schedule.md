# The sealing schedule

## Problem

Between a block and the next, a holder has to seal the block's uploads, sync them, sign, and get the record to a producer
that is not known yet. A miss costs those files a whole block interval, and the lottery's floor leaves about 6 s of the
100 s target. The same threads serve repairs of whole volumes and files of 16 GiB.

## One job per volume, derived from the state

A queue fed by events (deal recorded, repair assigned, reorg) needs a rule for each way in which an event can be undone.
Instead each tip lists the volumes whose copy is too short, and a job extends the best stored version to that length. A
job that finds the version complete costs a look-up and no I/O, which is how a lost record gets signed again.

Jobs cut their files into units of at least 512 chunks, across file boundaries, so small files fill the vector lanes
and a large file spreads over all threads. A long job commits twice per sealing window and keeps its transfer pipeline.

## When to sign

Two records that replace the same root exclude each other, so a volume gets one record per tip.

- *Sign once, at the deadline.* Gives gossip the least time, for all files.
- *Sign each volume when it finishes.* Up to eight batches per operator and block.
- *Chosen:* sign when the last upload job finishes; while some still run, sign the finished ones every sixth of the
  window; sign unfinished copies as prefixes at five sixths of the window. Normally that is one batch, early.

## Priorities

Strict priority for uploads starves repair at the peak, and the reverse stops receipts. The pool serves uploads, repairs
and bulk files in the ratio 5:4:1 and is work-conserving. Its threads run at niceness +5. At +19 their share beside one
busy thread would be 1.4% instead of 25% (calculated from the scheduler's weights), and a flood of refused requests
would make the node miss its deadlines. The refresh window (256 KiB) bypasses the pool and is submitted first, so an
operator has a ticket whatever its backlog.

## Interim copies

Surviving holders could ask candidates one by one, which needs a message, a reply and a timeout. Since every node has the
state, each computes its own tasks from the operators that it can reach. Views of reachability may differ, which gives a
copy too many or too few until they agree. The cost is that every operator dials all others during a stall,
[repeatedly](../bugs/uploads-and-reads/probe-exceeds-connection-limit.md) if they exceed `p2p.max_connections`.
