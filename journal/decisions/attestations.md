# Attestations

## Problem

In protocol version 1 a seal record counted unless a co-holder's demand reached a block within two blocks. Silence thus
meant consent: a censored, late or unaffordable demand let an unchecked copy into a receipt. A holder could also replace
a false root before the report of its bad chunk arrived, and it had weight for bytes that nobody had checked.
The ledger's tests in `rules/attestations.rs` show these under version 1's rules and their absence under version 2's.

Now a record counts only once both co-holders have signed that they checked it. Silence delays a receipt and never
produces one. [Release](release.md) bounds the delay.

## Latency

Checking after the record's block would cost every upload one more block, so these were changed together:

| change | effect |
| --- | --- |
| A holder sends its new root straight to its co-holders | The check starts a block earlier |
| The ledger accepts an attestation before its record | The order of arrival at the producer does not matter |
| An upload's record does not name the previous root | The next record need not wait for this one's block |
| `Saved` is emitted with the last attestation | Two blocks fewer than in version 1 |

### Records before attestations

Version 2 held a record back until the operator's checks had passed, on the guess that a receipt needs both anyway. But its k blocks
count from the last *record*. The announcement, the request and the proofs take three link delays of the slowest pair of holders,
0.45 s on ordinary links, which is a whole block at version 3's pace (calculated).

| option | result |
| --- | --- |
| Derive the samples from the root, and push them with it | Not built: a holder could try two million roots offline |
| Push all sealed chunks | Not built: six more transfers of every byte |
| **Send the record at once, and the attestations with the next one** | No check is weakened, and a busy holder still sends one batch a block |

That alone would have gained little, because `Saved` named each holder's *last* attested record, which under steady load belongs to
later uploads. A copy now keeps its earlier attested records while they cover unsaved deals, and `Saved` names the first one that
covers the file. A record that nobody attested is never named, so an early false record shortens nothing.

Standbys have the same slack, and send at most one batch a second. The ledger's cost is that deals stay unsaved for about three more
blocks. On 1,000 nodes at 20,000 files of 280 KB a minute, the last record followed the deal by 2.6 blocks and `Saved` by 2.4 s, at 126
batches a second (measured, commit 3f9d5c6). The two parts of this change were not measured separately.

A batch names the challenge of the last final block. A reorg therefore invalidates no record of an unchanged volume.

### Overlapping checks

In ten minutes of peak load on 1,000 nodes without any fault, four volumes had their deals released (measured, commit ec98791). Their
holders had recorded every block's deals at once, but each attestation came later than the one before. The first guess was that
standbys fetched too slowly. But `Saved` advanced by the holders' records, and skipped a block that no record ended at.

A check sampled every block since the last version that had *passed*. With a round trip as long as a block, the next check started
before that, so it had more samples and more requests in turn, and the one after it had still more. A check now starts from the
previous version even while that is being checked, and counts once that has passed. If either fails, it samples the whole range as
before.

## Bytes and signatures

| option | cost for every node |
| --- | --- |
| A signed message for each attestation | Six signatures for each volume with new deals, in each block |
| Root, prefix and range in a batch | Over 100 bytes for each attestation |
| **The volume id and a hash of those, in the operator's seal batch** | 36 bytes, and no further signature |

## Samples

One honest co-holder must suffice, so each takes 64 samples where two took 30 each: 0.8^64 = 6.3e-7 (calculated).

- Stratified samples, as in version 1, were the first guess and are worse. With 80 new chunks, 16 of the 64 strata have
  two chunks. A holder that omits one of each lacks a fifth and passes with a chance of 2^-16. Samples are now uniform.
- A holder could stall a check and hope for other samples. A retry therefore asks for the same ones.
- It could try many roots. Each root that has not passed adds 8 samples, up to 96, which keeps the sum near 7.5e-7.
- One set of samples for all chunks since the last checked root was wrong. When records overlap in time, a long intact
  one dilutes the gaps of a short one: 15 of 1,000 simulated seeds had such a receipt. Each block's deals and each
  record now get their own 64 samples.
- A new root could drop older chunks. The path of the first new chunk proves that it extends the checked root. Where the
  checker has no such root, it takes 64 samples each of the saved and the unsaved older chunks.

Simulated with 13 nodes, of which a third omits chunks and censors: a faked copy entered a receipt or a repair in 18 of
20 seeds under version 1, and in none of 1,000 under version 2.

A replacement needs two attesting holders too. If a holder refuses, a scan audit takes its role, so that no holder can
veto a repair.

## Replaced roots

| option | why not |
| --- | --- |
| The report carries the signed batch with the old root | A key rotation invalidates the evidence |
| Each copy lists its recent roots | Every block rehashes the list of each changed volume |
| A hash chain of a copy's roots | The proof grows with every record, at the cheater's choice |
| **The ids of replaced versions stay in an expiring set for 200 s** | Costs 6.4 MB of state at the peak (calculated) |
