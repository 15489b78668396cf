# When uploads stop

## Problem

Tickets come from sealing. When uploads stop, the last files still need seven blocks, and audits and repairs need
blocks too. A difficulty rule does not help: ASERT moves only when a block arrives, and no work means no block.

## Options

| Option | Why not |
| --- | --- |
| Blocks without a ticket after a timeout | Breaks the promise that every block rests on a paid file |
| Sealing filler, as Filecoin's empty sectors do | Unpaid work, limited only by CPU |
| Tickets from repairs | A faked failure would earn tickets |
| Re-sealing a window of a closed, paid volume in each block | Chosen: it also rewrites old copies |

The window is 256 KiB, so a 1 GiB volume is refreshed in 4,096 blocks. Since the due time is scaled by the ticket
count, the pace is the same with one window as with a peak of uploads. The founding file gives each founder a closed
volume before the first upload.

With nothing to seal, repair or bury, the minimum delay is three intervals. In protocol version 1, a lone upload waits for up
to one such block. Version 2 [exempts it](block-pace.md).

## A wrong guess

The first cluster test assumed that a new network is idle from its second block. It is not: the founders' first seal
records must be buried like any others. The test now waits for an idle interval before it uploads.
