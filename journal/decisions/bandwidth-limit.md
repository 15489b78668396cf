# The bandwidth limit

## Problem

A node had no limit on its traffic, and no count of its HTTP bytes. A limit outside the node, such as `tc`, delays votes and audits together with file data, and the ledger goes on assigning work at the declared rate.

## Options

| option | outcome |
| --- | --- |
| Pace every socket, as the local network's emulated links do | Rejected on paper. Proofs for attestations share data connections with file data, and would wait behind it |
| Limit only file data | Simple, but the operator's total would be unknown |
| **One bucket for all bytes, in which only file data waits** | Chosen. Sockets count everything. A long message waits before it is queued, or after it has arrived, and the rest is charged afterwards |

Bytes that never wait take at most three quarters of the rate from the bucket. Otherwise a flood of small requests would stop the node's repairs, and cost it its copies.

The receiving limit delays the response to a long request, and the delivery of a long response. Senders' windows then slow them. A burst of one window still arrives at the link's rate.

The first version refused reads that would wait over 2 s. On paper that fails a lone holder's only reader at a low limit, and makes clients ask other nodes to recover segments, which reaches the holder as repair
traffic. It now refuses only above 32 MiB.

## Taking less work

The declared sealing rate already bounds admission, repair windows and deadlines, but only the owner's key can change it. The node therefore reports its own rate, and the lower one counts. That gives no new power.
A standby's rate never slows a volume, so operators below a volume's target rate are drawn as standbys of open volumes only if nobody else can be. Assignment of holders stays by capacity.

## What stands in the way

- With all seven nodes limited below the load, uploads queued for up to 28 s instead of being refused, and four volumes closed. The gateway [needed a backlog of 64 uploads](gateway-cpu-overload.md#slow-holders) to refuse one.
- Reads that other nodes recover for a client still count as repairs.
- A client's own audit is an HTTP response, and waits like an upload's proof.
- A limited holder's volume fills slowly and is avoided by senders, but is not closed.

## Further measurements

The rates below are the kernel's counts on one node's sockets, in its busiest five seconds, which may include a burst of a tenth.

| [Limit](../../docs/operations/node.md#limiting-bandwidth) in each direction | Reads for each upload | Sent | Received | p99 |
| --- | --- | --- | --- | --- |
| None in effect | 6 | 5.0 MB/s | 8.0 MB/s | 3.7 s |
| 4 MB/s on that node | 6 | 4.1 MB/s | 4.7 MB/s | 3.7 s |
| None in effect | 20 | 4.8 MB/s | 7.6 MB/s | 4.0 s |
| 3 MB/s on all nodes, which allows less than these uploads | 20 | 3.4 MB/s | 3.9 MB/s | 26 s, and 4 volumes closed |
