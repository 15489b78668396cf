# Flow control

## Problem

Through a link of 10 Mbit/s, `put` sent 379 MB in 300 s and saved nothing: it started 96 MiB at once, hedged every file after 5 s and
cancelled it after 30 s. With sealing as the bottleneck, a gateway sent 6 GB for 36 MB sealed (both measured).

## The window

A client cannot see how much of a request has left its socket buffers. Asking the operator for its progress would add a message
that a dishonest one can answer falsely. So the window uses acknowledgements alone: it is what was delivered in 3 s, and the hedge
delay allows for each transfer's share of that rate. While no later transfer has succeeded, only one at a time is hedged.

| mistake | how it showed | change |
| --- | --- | --- |
| Transfers that start together end together, and the link idles until they are acknowledged | 85% of a modelled link | Starts are paced while the link is full: over 90% |
| One small file that was acknowledged after a stall set the rate near zero | In the simulator's `backdating`, later uploads waited beyond their deals' expiry | The rate falls by at most half, and has a floor |
| On slow links the target latency lay below the network's own, so the limit stayed at its minimum | A p99 of 1,849 s in the simulator's `mass-failure-reorgs` | The target is at least four block intervals, and twice the latency at the lowest limit. The first guess, time that slots spend in look-ups, gained nothing by itself |

Measured through a proxy with 50 ms of delay, on six operators with production parameters. Each cell has the share of the link, then
the bytes sent for each byte saved. Runs lasted 64 s, and 32 s at 100 Mbit/s.

| link | client | files of 100 KB | files of 1 MB | one large file |
| --- | --- | --- | --- | --- |
| 1 Mbit/s | `put` | 90%; 1.04 | 88%; 1.02 | 100%; 1.01 |
| | gateway | 96%; 1.05 | 96%; 1.01 | 100%; 1.00 |
| 10 Mbit/s | `put` | 91%; 1.01 | 92%; 1.00 | 100%; 1.00 |
| | gateway | no result | 90%; 1.00 | 100%; 1.00 |
| 100 Mbit/s | `put` | 84%; 1.01 | 88%; 1.00 | no result |
| | gateway | no result | 90%; 1.02 | no result |

The command is `cargo test --release -p zinvault --test cluster -- --ignored --nocapture uploads_use_most`.

## Overload

Asking before sending brought the gateway to 64 MB written for 41 MB sealed, but 496 bodies were still refused for 89 accepted
(measured). Three further causes followed.

1. Clients that found all entry holders busy fell back to relays, which read the body first. They no longer do, and a relay
   refuses at once while its own entry holders are busy.
2. A co-holder refuses after the bytes have been sent. It now has four times an entry holder's budget instead of 4/3.
3. With 10 operators on 8 cores at 12,000 files of 280 KB a minute, 13,180 uploads were acknowledged for 5,267 receipts, until the disk was
   full (measured). Admission counted only overdue bytes, and at most half of its budget, which had suited blocks of 10 s. The order
   replaced each lagging volume by another with the same holders, and the window grew sixfold in a round trip, because holders
   acknowledge much faster than they seal. Now the whole backlog counts, a late holder's other volumes are skipped too, and after
   an overload the window grows by an eighth in a round trip.

That run was not repeated on real processes. In the simulator's `overload` test, eight operators that seal half of their declared rate
get twice their capacity. Nothing is released, but their sealing is only about 65% busy.

## A file of 1 GiB

From `put` to the receipt took 17.6 s without link delays, which is 61 MB/s. With delays of up to 200 ms the copies to the co-holders
took most of 40 s, at twelve segments in a round trip, and there are now 24. The deal was also released once, although all three
holders had sealed it within 16 s, on a saturated machine (all measured). Whether the attestations or the standbys were late is
not known. A large file now extends the release timeout by up to a minute.

A later attempt to repeat it gave ten simulated operators several files of about 1 GB at once. One was released 76 s after its block, with five
complete copies and no attestation of a standby: every check had timed out behind other files' bytes. The simulator serves a link's files in
order of arrival, which real connections do not, so that does not explain the first case. It has not been seen again on real processes.
A [likely cause](../bugs/storage/lagging-attestations-release-deal.md) was found later.
