# Standbys

## Problem

Parity can cover a volume only after it closes. Until then the loss of its three holders destroys files that have receipts. With
16 + 2 parity and nothing else, 71% of the failures of 60 among 600 operators lose a volume; with two standbys 1.4% do (calculated).
Copying after the receipt does not suffice, because at peak even one second of lag loses a file in a quarter of such failures.

## Options

Only the chosen ones were built. The others were rejected on paper.

| question | chosen | rejected |
| --- | --- | --- |
| What a standby stores | A sealed copy, through the holders' job, store, scrubber, proofs and read path. Promotion needs no sealing, and a check cannot be answered from a holder's bytes without sealing them. It costs five sealings of each upload instead of three: 0.3 MB/s more for each operator at peak, of 48 MiB/s (calculated). | Plaintext. It saves that CPU, but needs a second kind of version in the store, and recording one as sealed by mistake would be provable fraud. |
| How it gets the bytes | It pulls them when it sees the deal's block, from the holders' staging stores. That is one round trip, and an attestation takes one and a half. | Pushing them with the upload, which also sends every hedge and refused deal to five operators. Pulling from sealed copies, which puts two sealings in series. |
| How it acknowledges | A seal record, in the batch that the operator sends for that block anyway. | Attestation by two holders, which adds a round trip and a half and so often a block. |
| Who judges it | Two holders, by private checks. | Demands on the ledger, at up to 95 KB an answer for a copy that lives for hours. |

## Results

Simulated, scenario `latency`, 30 operators, links of 0 to 200 ms, 1,000 uploads a minute, 1,661 receipts, one seed. The
difference in latency is within what the lottery causes.

| `standby_count` | receipt p50 | p99 | chain | received by a node | ledger CPU of a node |
| --- | --- | --- | --- | --- | --- |
| 0 | 7.9 s | 10.0 s | 2.45 MB | 7.5 Mbit/s | 0.046 cores |
| 2 | 7.8 s | 9.4 s | 2.96 MB | 9.8 Mbit/s | 0.049 cores |

With 3 of the 30 killed (five seeds, simulated), p99 was 11.3 to 12.0 s with standbys and 11.1 to 12.4 s without. The slowest
receipt took 69 s with them and 31 s without. That one case was not traced.

Measured on 12 processes in the dev profile, with a file's three holders destroyed at its receipt: the read took 0.2 s (limit 6 s),
and three copies were final after 34 s (limit 90 s).

## What went wrong

- The timeout first restarted for each append. A standby could acknowledge one append just before each timeout, until the backlog
  was released and the holders were charged. One timeout now applies to all deals that wait when it starts.
- A lapsed standby first reserved capacity. The test with random records then underflowed an operator's usage; an operator can
  leave and register again while a volume still lists it. Only active standbys reserve capacity now.
- A standby that stalled as a replacement could be chosen again after each cancellation. After a stall, replacements are drawn.
