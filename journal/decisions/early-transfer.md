# The look-up runs beside the spool and the transfer

## Problem

On 1,000 nodes, spool and look-up took 0.6 s at the median and 1.6 s at the p99, before the first byte left the gateway. The tail was not the disk. An account's first
upload checked its balance with three round trips in turn: a quorum's final heights, a finality proof and the state. The look-up, the connection to the entry holder and the bytes followed, also in turn.

## What changed

- The gateway starts the look-up and the request for the order of volumes as soon as it has the file's hash.
- Accepting an upload needs only one near node's proof of the balance, since holders and the ledger check it in any case. Only a refusal needs the quorum. Reading all
  balances at the start was the first idea, but a first upload hours later would have been judged by that state.
- A file of up to 2 MiB goes ahead, and the signed deal ends the same request. The node buffers it like any request without a signature, and then treats it as an
  ordinary upload. The pass adopts the request if it selects the same target, so its timeouts never count the look-up. Only a flow's first four uploads do this, which bounds the bytes
  that duplicates waste. A node of fe01e26 gets one such request in five minutes.

## Result

Measured as in [pushed receipts](pushed-receipts.md#result), with 32 KB files and 100 accounts: mean and p99 from the request to the three acknowledgements.

| nodes | links | fe01e26's gateway | with pushes only | now |
| --- | --- | --- | --- | --- |
| before the near mesh | independent | 0.90, 1.48 s | 0.83, 1.36 s | 0.77, 1.12 s |
| | sphere | 1.00, 1.74 s | 0.97, 1.69 s | 0.73, 1.02 s |
| with the mesh, machine overloaded | independent | 1.27, 2.12 s | 1.18, 1.86 s | 1.07, 1.39 s |
| | sphere | 0.94, 1.58 s | 0.94, 1.53 s | 0.85, 1.24 s |

The first upload of a gateway that had just started, on 16 idle operators, was acknowledged after 1.1 to 1.8 s instead of 1.6 to 2.0 s (four runs each).

On 1,000 nodes at the peak, on the sphere, the spool then took 0.01 s at the median and 0.14 s at the p99, and the rest of the look-up 0.35 and 0.58 s.

Nearly all of the small network's gain is the balance check and the hidden connection setup. The devnet's links have no slow start, so **the early bytes' own gain is not
measured**. With real packets and a round trip of 150 ms, 280 KB take 0.99 s on a new connection and 0.25 s on a used one, and up to the look-up's 0.3 s of that is now hidden (calculated).

## What failed

The window first timed a delivery from the signature, although the bytes had left earlier. On a slow uplink the look-up also waits behind those bytes, so the link seemed several times faster, and
the delay before a hedge too short. The test of a 10 Mbit/s uplink once sent 1.14 bytes for each saved one, on an overloaded machine whose nodes also stalled for 3 s. That run was not reproduced, and a hedge delay from measured acknowledgements may have contributed. The rate now counts from the first byte.

## What stands in the way

The look-up (0.3 s), the signature's way to the entry holder (0.1 s) and the co-holders' round trip (0.27 s) are still in turn.

- **Acknowledge during the look-up.** An acknowledgement does not cover the account's signature, and the ledger checks only the signatures of deals that all three
  holders accept. So the entry holder could offer a deal on a weaker signature that permits storage but no charge, and leave it out of its own acknowledgement if the real one does not come. That needs no
  ledger rule, and would save about 0.2 s (calculated). It changes the protocol between holders, and was not built.
- **Near entry holders** were not built. The nearer of two volumes would save 33 ms on average. But clients in one region would give that volume twice its share, above its limit of 1.5, and each refusal costs a round trip.
