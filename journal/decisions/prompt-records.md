# Records and attestations without timers

## Problem

Standbys' records and lone attestations left at most once a second, and deal batches every 266 ms at the peak. Whatever the tip lacked was signed
again every 5 s. Each repeat was a new batch that went stale once the first was recorded, and on slow links blocks then named batches that most nodes had dropped.

## Decision

| before | now |
| --- | --- |
| A batch without a holder's record waits 1 s after the previous one | It leaves once a block has the previous one, or after two block intervals |
| A repeat is a new batch | A repeat submits the same batch while that applies, which costs the network nothing |
| 45 deal batches a second in all | 90 |
| A check that times out counts as failed, and gains up to 128 samples | It runs again unchanged, twice, with a doubled timeout |
| A volume pauses when an offer is 1 s plus two blocks old | Or 1 s plus four link delays if that is longer, which matters once blocks are faster than links |

Simulated with 100 operators at the peak for 60 s, one seed each, on 0 to 200 ms. The changes are cumulative, and were switched by `sealing-on-arrival-switches.patch`. Pairs are the receipts' p50 / p99 in seconds.
The mean block interval of these runs varied from 0.38 to 0.45 s by chance, which moves a p50 by about 0.3 s, so **no single step is shown to gain**.

| | independent | sphere | batches a second |
| --- | --- | --- | --- |
| both spacings as before | 4.54 / 7.60 | 5.59 / 7.89 | 152 |
| 90 deal batches | 4.23 / 6.25 | 5.37 / 7.33 | 210, 198 |
| seal batches follow their blocks | 4.63 / 6.47 | 5.64 / 7.54 | 241, 212 |
| with [early copies](sealing-on-arrival.md) | 4.37 / 6.39 | 5.35 / 6.70 | 247, 216 |
| with presealing, as landed | 4.55 / 6.82 | 5.17 / 6.83 | 259, 218 |
| that, with 45 deal batches | 4.36 / 5.85 | 5.24 / 6.54 | 199, 173 |
| that, with 90 and no wait for the previous batch | 4.28 / 6.21 | 5.21 / 7.31 | 679, 642 |

On 0 to 2 s the first and the fifth row gave 33 / 71 and 30 / 63 (independent), and 45 / 63 and 42 / 61 (sphere).

Sending everything at once triples the batches for no visible gain, because attestations only have to be recorded before the k blocks end. Halving the deal
interval saves 65 ms on average (calculated). If the nodes' CPU matters more than that, it is the first thing to undo. 1,000 real nodes had 213 to 239 batches a second (commit 145bd81).

## What failed

**An offer timeout that follows the answer time** (`prompt-records-answer-times.patch`). Eight simulated nodes on links of 1 Mbit/s get several times the
load that they can carry. The figure is the mean share of released deals.

| variant | share | seeds without full recovery |
| --- | --- | --- |
| before | 0.32 | 1 of 12 |
| timeout of 5 to 14 s, and admission, by the average answer time | 0.69 | 7 of 8 |
| timeout of 8 to 16 s by the average, admission by the shortest | 0.53 | 4 of 8 |
| fixed timeout; only the batching changed | 0.36 | 3 of 12 |
| the same, and timed-out checks repeated unchanged, as landed | 0.31 | 1 of 12 |

An answer time includes the queue that the offers cause, so following it admits more into a congested link, and a shorter timeout repeats bytes. The
8 s therefore stay, as the limit that `delay_bound_ms` implies. [Probes](../../docs/protocol/uploads.md#silent-and-slow-holders) end an offer to a silent co-holder much sooner.
Most bytes in that scenario are proofs: a block with 16 KB of uploads causes twelve checks of 27 KB each (calculated).

**Spacing by the queue delay.** A node whose inputs wait spaces its seal batches by eight times that delay. It was added after the simulated CPU overload forked 10.1% of its heights,
against a test limit of 10%. Over ten seeds it changed nothing but the worst case: means of 5.9% with and without it, maxima of 9.6% and 10.7%. Commit fe01e26 has a
mean of 7.1% and a maximum of 11.1%, so that test's limit lies within its own noise.

## The attestation keeps its three link delays

The samples must stay secret until the root is fixed, so announcement, request and proofs are in sequence. One delay would suffice if the sealer pushed
its new leaf hashes, and the attester sealed 64 secretly chosen chunks itself and compared. The odds against omitted sealing would be the same. But the attester would see no
stored byte, and only verified bytes may show that a copy exists, so it was not built. It would save about 0.3 s, or 3 s on slow links, once k blocks take less time than the exchange (calculated).
Version 5 [takes two](early-checks.md).

## Where the transfer stage goes

Traced at entry holders of 12 real operators on 0 to 200 ms. Pairs are mean / p99 in milliseconds, and ranges cover several runs.

| | sealing threads saturated, no other load | machine shared with builds |
| --- | --- | --- |
| from the request to its answer | 293 to 336 / 430 to 1,209 | 487 to 599 / 1,303 to 3,207 |
| an offer, beyond its link's round trip | 11 to 29 / 45 to 574 | 81 to 135 / 480 to 974 |
| waiting for the consensus thread to take the batch | 1 / 12 | 23 to 36 / 188 to 414 |

The slower co-holder's round trip (267 ms on average) and the wait for a group explain the first column. What link delays do not explain is waiting for a CPU, and no timer.
Under overload the stage also contains the client's own queue and its refused requests for admission, 17 to 22 for each upload.
The 0.56 to 0.73 s that entry holders took on 1,000 nodes fit the second column, but were not traced.
