# The upload path

## Problem

A deal needs three holders' acknowledgements, each after a hash check and an `fdatasync`, within two round trips. At
200,000 uploads a minute that is 10,000 acknowledgements a second. One signature and one sync per acknowledgement would
make every node verify 10,000 extra signatures a second, three times the work of the deals themselves (calculated).

## Who collects the acknowledgements

| option | client traffic | batching | failover |
| --- | --- | --- | --- |
| The client sends to all three holders | 3 times the file | only within one client; the three holders cannot sign one batch without agreeing on it first | in every client |
| Chain: client, A, B, C | once | good | three round trips |
| One *entry holder* forwards to both others (chosen) | once | across all clients of that operator | at the entry holder, which already knows who is connected |

The entry holder spaces its batches so that all operators together send about 80 a second: at least 100 ms and at most a
third of a block apart, and early at 3 MiB. An upload that finds the node idle goes at once. With 20 operators the wait
averages 125 ms, against a receipt time near 90 s (calculated). Each acknowledgement carries a bitmap, so one unpaid deal
does not fail its batch. The entry holder's own sync runs during the round trip.

Files above 1 MiB are streamed to disk and then pulled by the co-holders in 1 MiB segments. Forwarding segments while
they arrive would save one transfer time, but a co-holder would then write bytes that nobody has checked, and a failover
would need the staged file anyway. A co-holder counts as failed when it stops requesting segments, so a frozen one costs
seconds and not the whole transfer's timeout.

## Staging

One file per upload would cost a create, two syncs and an unlink. Small files therefore share 16 MiB log files. A
record's checksum is the file id that the deal already carries, so writing hashes nothing twice. Every read is verified
again: a bit that flips in staging would otherwise be sealed and signed, which is provable fraud and costs the bond.

A file is keyed by its deal id, and a retry only extends its expiry. Deletion needs no log of its own. A deal whose
expiry is below both the final height and the node's oldest unsealed append is either sealed or can never be recorded.

## Keeping large files away from small ones

A receipt needs all copies sealed past the file's end, so a filing behind a 1 GiB file waits for that file.

- *Small files avoid volumes with a large file, and nothing else.* Clients choose operators at random, so a batch of
  scans soon reaches every open volume. Rejected.
- *A volume class on the ledger.* It adds state and an assignment rule, and leaves volumes empty without large files.
- *A convention (chosen).* Bulk files (above 4 MiB; 1 MiB in the dev profile) go to the oldest quarter of the open
  volumes. Small files use every volume that has no bulk file in transfer or unsealed. An operator without a suitable
  volume refuses before it reads the body. If the same deal returns later, no other operator took it, and it is accepted,
  so the convention can cost time but never an upload.

## What failed: a batch interval tied to the block interval

The first interval was 1/40 block, at least 100 ms. Gossip costs batches times nodes, so 30 operators with 1 s blocks
sent up to 300 batches a second to 30 nodes. At 20,000 uploads a minute, on 8 cores of which other programs left the
nodes 2.7, the network issued 80 of 19,999 receipts and had not recovered two minutes after the last upload (measured).
The logs showed gossip delays longer than its caches. The code then forwarded a known batch again, resent every waiting
batch after each block, and made new batches for the deals that clients resent, which is the likely cycle.

Four changes were made together, so their separate gains are unknown: the interval grows with the operator count, a known
batch is forwarded only within one round trip of its arrival, resends back off, and uploads are refused while no blocks
are produced. The starved run was not repeated. On 32 cores, where neither version collapses, one run of each with
three operators killed gave (measured):

| | nodes' cores | receipt p99 | block interval p99 | repair final after |
| --- | --- | --- | --- | --- |
| before | 11.2 | 10.1 s | 1.76 s | 31.2 s |
| after | 8.2 | 8.7 s | 1.38 s | 32.3 s |

## Dropped

A first version kept each signed batch at the entry holder and submitted it again every second block. The engine's pool
already keeps local batches until they are final and returns them after a reorg, so the copy was removed.
