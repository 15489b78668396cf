# Estimating what a holder keeps

## Problem

A scan asked for any 24 of 64 expected hits. That margin kept false failures at 3e-9, and let a holder with half of its
chunks pass 93% of its scans, and the rest by sealing a little. In a ledger test, a holder of four fifths had the same pay
and weight as an honest one after 32 audits. No single answer of that size can tell 80% from 100%; only many together can.

## The estimator

If a holder has n chunks of a range, the m-th lowest of their keyed hashes, as a fraction u, follows Beta(m, n - m + 1).
Any other choice of chunks gives a higher u, so the holder wants to send the lowest, and the ledger need not check that it
did. The record format stays, and the same answer is valid in version 1.

| option | result |
| --- | --- |
| Average n x u, which has the least variance | Not linear in n: one empty range has no finite value, and would count for more than its share |
| Average (m - 1) / u (chosen) | Unbiased and linear, so an unanswered range is a zero. Its relative variance is 1 / (m - 2), which costs two hits for each range |
| One obligation with the lowest hashes over all volumes | Saves those 18 of 146 hits, but needs a new record, and one damaged volume would fail all |

## Sample size

The target is to separate 80% from 100% at a threshold of 87% within a day, with no honest loss in 5.3 million audits (600
operators for a year).

| option | honest margin | result |
| --- | --- | --- |
| 50 hits an audit, over a sliding day | 5.2 sigma | About one honest loss a year, and 0.2% of cheaters pass the day (calculated). 24 values of state for each operator |
| 128 hits, moving average with a time constant of 8 audits (chosen) | 5.9 sigma, with a light lower tail | One value of state. An audit has 218 proofs, against 288 before |

Simulated with the ledger's own functions on the exact distribution:

| ranges in one audit | lowest estimate in 600 honest years | audits until 80% is found, median and maximum of 1,000 |
| --- | --- | --- |
| 1 of 2,000 chunks | 89.2% | 8, 17 |
| 9 of about a million | 88.9% | 9, 20 |
| 200 of 300 | 91.6% | 9, 14 |

## The penalty

Paying in proportion to the estimate makes dropping chunks neutral where pay equals cost. Pay and weight therefore fall by
twice the missing part.

## Evasions found while building it

- Audits covered only copies in good standing, and their time is known. An operator could be silent for 200 s before each
  audit and return within the grace period. Audits now cover suspended copies too.
- A loss report withdraws the obligations on a copy, so a holder could report exactly the audited volumes that it lacks.
  A withdrawn range now counts as empty.
- Weighting each range by its hits needs no state, but 250 tiny volumes would then outweigh the large ones.

## What remains

A holder that keeps 90% is below the threshold in about one audit of fifteen (calculated). One that has the plaintext can seal the missing
part for each audit; that is now all of it instead of 37.5%, which on a GPU costs twice the disk instead of 0.8 times.

## Calculated costs

Sealing one chunk takes under a millisecond, so a holder that can get the plaintext can answer any *sample* without
keeping the copy. To find the lowest hashes it must seal the whole range, which is all that it claims once a day. That is
not detected, but it costs more than the disk. The figures are calculated, and the prices are assumptions.

| for one claimed TB | a day | assumed price | cost a day |
| --- | --- | --- | --- |
| keeping the copy | 1 TB on disk | $5.50 a TB and year | $0.015 |
| sealing again on a CPU, four rounds, 25 MB/s a core | 11 core-hours | $0.01 an hour | $0.11 |
| sealing again on a GPU, four rounds, 1.75 GB/s (from a vendor's projection) | 9.5 minutes | $0.20 an hour | $0.032 |
| fetching the plaintext from another site | 1 TB | $0.0005 a GB | $0.50 |

A holder that drops under 0.8% of its chunks mostly keeps its pay, as long as another holder serves it the
plaintext for every sample.
