# A holder could delete withheld chunks and keep its pay

Known from the first design: audits left out withheld chunks and their parity positions, and counted them as stored.

A proof for everybody would have to
be zero-knowledge: even 64 sealed bytes decode to a part of the file. So somebody must vouch. Verifying an answer needs no
copy, and every custodian may have the bytes anyway. The odds are calculated, with a quarter of the operators colluding.

| who vouches | a cheater passes | an honest holder can be failed | |
| --- | --- | --- | --- |
| one of two co-holders | 44% | 6% | The pair can evict the third holder until it has all copies. |
| both co-holders | 6% | 44% | |
| 4 of 12 custodians, drawn for each audit | 35% | 0.04% | A producer knows the draw before it includes its own demand, and waits for a good one. |
| **21 of all 53 custodians** | 1.3% | 1e-8 | Chosen. It needs no draw and no state. |

Custodians verify the ordinary, complete answer, so their signature does not depend on which orders they have seen. The
public part still goes to the ledger. Otherwise one fee would put a whole volume under their word. The confirmed hits feed
the storage estimate, but exempt chunks count at most 1.5-fold. With about 23 proofs for a volume, an answer costs its holder
2.4 MB of traffic and a block 2 KB (calculated).

Eight samples in a gigabyte rarely hit one filing, and no public reader would notice its loss. A scan therefore gets eight
more among the withheld positions.

Before parity, a volume has four other custodians, and one signature counts. A cheater then has an accomplice in 68% of its
volumes, for about an hour. A coalition has all four in 0.4% of the cases, and could repeat demands until it has every copy.
So there only scheduled audits, which nobody can cause, need signatures.

The first attempt failed CI with "found 794169, expected 500_000..750_000". Its test assumed that a scan covers both files, but a scan
may miss 100 of their 512 chunks, which puts the true share between 53% and 78%. The test now takes the share from the scan's
range, and averages over 24 keys.

Cost: a new record in protocol version 4, and the traffic above.

Tests: `holder_that_drops_withheld_chunks_gets_no_confirmation_and_no_pay`, `confirmed_answer_measures_the_withheld_chunks`,
`minority_of_custodians_neither_shields_a_cheater_nor_fails_an_honest_holder`, `no_route_hands_withheld_bytes_to_an_outsider`.
