# What a voter needs after losing its disk

## Problem

With one of four voters dead, a second one was cut off, voted for a block of its own, and lost its disk. Back online it
repeated that vote, as its signing mark demands. Nobody had the block's header, so nobody could count the vote, and the
round never reached a quorum. `random-faults` missed this: all nodes ran when it checked progress, so no single vote was
needed.

Asking what else can exist only on the lost disk gave two more stalls. Each of the three fails an engine test when its fix
alone is removed.

| only the lost disk had | stall | fix |
| --- | --- | --- |
| the block of a vote | The vote is never counted. | The mark has the headers, and stalled voters ask the signer for them. |
| the certificate on which the voter left a round | The others need its precommit, and the mark had closed that round. | The older of the mark's two rounds stays open. |
| the knowledge that a block is final | The voter waited for that final height before it voted, and the height needed its vote. | It votes once it has all that a quorum reports. It still answers no client. |

A late vote in the older round is safe. The mark lists every vote of that round, so it is no equivocation, and GRANDPA's
estimate already allows for any vote of a voter that has not been heard, the estimating voter included.

## Options for the uncountable vote

| option | verdict |
| --- | --- |
| Count an unknown target as the certified block after a timeout | Unsafe for precommits: the target may descend from a block that others have certified. |
| Sign a second vote, which counts for every block | An honest node would equivocate and use up the fault tolerance. |
| Keep the blocks beside the keys | Megabytes for each sync. |
| Keep the headers in the mark | Chosen. Under 500 bytes each, in the same single sync. |

The mark file had two slots of 4 KiB. A longer value now goes to larger slots behind them, so old files open unchanged.

## The check

`random-faults` now ends three runs in four on a minimal quorum: it isolates a voter, stops all that the quorum can spare,
and restarts that voter without its chain store. Simulated: without the headers, 3 of 12 seeds stall; with them, none of 24.

The first versions of the engine tests passed without the fixes. In one, the voted block was already on its way to the
others when the partition began. In the other, they downloaded the certificate through the sync protocol.
