# How a client learns of its receipts

## Problem

At 200,000 uploads a minute and about 90 s to a receipt, one gateway has 300,000 pending uploads, and 33,000 of them end
with each block. Whatever the client spends between the k-th block and the receipt adds directly to the number that
matters. No operator can be trusted, and any may be frozen.

## Options

All figures in this table are calculated, for that load, 10 s blocks and 20 operators.

| design | requests to nodes | delay after the k-th block |
| --- | --- | --- |
| Poll each file once a second | 300,000 a second | up to 1 s |
| One long poll per file | 3,300 a second, on 300,000 open connections | building and sending 33,000 receipts |
| Ask for all pending deal ids after each block | 9.6 MB of ids a block, and a map of recent deals on every node | fetching 33,000 deal proofs |
| Follow block events, fetch deal proofs early | per block: one for events (1.5 MB), one per volume, one chain proof | one round trip |

Only the last was built. The node answers it from blocks that it already has in memory, and keeps nothing per client. A
client with few accounts passes them as a filter and gets only its own deals.

## Choice

- Three long polls follow the tip. A reported tip is capped at k above the last certificate that the client has verified.
- Events are hints. They only decide *when* to ask. The `Saved` outcome is final about three blocks before the receipt is
  due, and the deal proofs are fetched then. At the k-th block only the shared chain proof is missing.
- Every failure returns to the look-up that starts an upload. Deduplication, resends, reorgs, voided deals, false events
  and resuming after a crash are thus one code path, and neither `put` nor the gateway journals its progress.
- A deal's expiry is counted from the height of that look-up, not from the tip. It then expires before the ledger can
  forget the id of a duplicate that the look-up did not cover, however long the upload was queued.
- A failure is reported only when no operator can still get the deal recorded: all refused it, or it has expired.
  One exception remains. An operator that has the signed deal and the bytes can answer with a refusal and submit it
  anyway. The account then pays the right price for a file that is stored.

## Absence has no proof

The file index is derived data, so "no such deal" cannot be proven, and a false one causes a wrong 404 or a second
charge. The client takes the union of the indexes of over a third of the operators, at most five, and rejects an index
more than three blocks behind its checkpoint. With 600 operators of which a third lie, all five lie in 0.4% of look-ups
(calculated). Committing the index in the header would close that, but would make consensus state grow with files.

## What failed

- The first version believed two holders that reported no deal. The test with two Byzantine holders showed
  that this breaks "readable while any one holder is up". The third is now asked too.
- An upload whose local file had been deleted never failed. Each aborted transfer counted as "possibly accepted" and
  moved the expiry forward. The mock-operator test timed out on it. A transfer that did not send all bytes no longer counts.

## Result

Measured on five operator processes with 1 s blocks, on a busy machine: an HTTP client has its receipt 11 to 33 ms after
the k-th block's timestamp (six uploads). One `put` with up to 35,000 pending files stored 200,000, was killed once, and
paid exactly the quoted price. These runs did not reach 300,000 pending uploads.
