# Spot checks and demands

## Problem

A false seal record must be stopped within two blocks, or it enters a receipt. A dead operator must be noticed early
enough to leave most of 15 minutes for repair. And every demand costs a block about 56 chunk proofs of 2 KB each, so
honest operators should rarely cause one.

## Sample count

Calculated: the chance that a record without a fifth of its new chunks passes both co-holders.

| samples for each checker | passes |
| --- | --- |
| 8 | 2.8e-2 |
| 16 | 7.9e-4 |
| **30** | 1.5e-6 |

A demand names at most 32 positions. The other two go to the older part of the copy, because the ledger cannot tell that
a new root extends the previous one. The samples are stratified, which is never worse than independent draws and always
finds a missing contiguous fifth. The demand must carry these positions: the ledger's own 24 are spread over the whole
copy, and would almost never fall into one block's chunks.

## Timeout

The check of a new record times out after `min_delay_ms`, which leaves one more minimum delay for the demand to reach a
producer. A longer timeout would let a cheater pass by answering slowly. The price is demands against slow honest
holders. Measured on 7 operators in the dev profile at 20,000 uploads a minute, on a machine so overloaded that the nodes
shared one core: 284 of 6,610 checks failed. All 30 obligations in the first 60 blocks were answered and none failed. A
demand of that kind delays the volume's receipts until it is answered.

## One demand for a dead operator

A demand for every failed routine check would greet a rebooted operator with up to 64 obligations. Since one missed deadline
suspends a silent operator everywhere, checkers hold back while it is silent under any obligation. Without a limit, an
accomplice could keep a demand open and so shield a deleted copy, so a checker holds back at most four times in a row.

## Results

Measured on 5 operators in the dev profile, by the tests in `crates/zinvault/tests/cluster`. The deadline is 90 s.

| holder | in the receipt | replacement final, after the deal |
| --- | --- | --- |
| records a root over zeros | no | 19 s and 10 s in two runs; it is expelled |
| seals four fifths | no | 40 s |
| acknowledges and withholds | no | 28 s |
| deletes its copy after the receipt | yes | 44 s |

| fault on one honest holder, with about 1 MB stored | mended after |
| --- | --- |
| a flipped byte in each pack | 1.9 s |
| the directory of packs removed while the node runs | 0.7 s |
| disk rolled back | 3.2 s |
| disk emptied | 3.1 s |

## Open weaknesses

- Requiring 24 of 64 expected hits gives honest holders odds of 3.3e-9 of failing, but lets a holder keep about half of a
  copy and seal samples on request. A tighter ratio at the same odds needs several times as many proofs in each answer.
- A demand pins the copy's version at the time it is recorded. A holder that records a false root and replaces it by a
  correct one before the demand lands can answer, and the receipt then names the false root. The correct copy exists and
  has been proved by then.
