# Bundles and the time of acceptance

**Problem.** A court filing is a document with its exhibits. As separate uploads they had separate times and receipts, and a low balance could store half of them.

## All or none

A saved deal cannot be taken back, so the whole price must be secure before the first one is recorded.

| option | why not |
| --- | --- |
| One container file | An exhibit would have no id, and could not be withheld alone. |
| A check in the client only | Another gateway or a withdrawal can spend the credits in mid-bundle. |
| An account record that holds the credits first | It adds a serial round of finality to every bundle. |
| **Each deal names a reservation and its total** | Chosen. Whichever deal is recorded first reserves the total, so it costs no round. |

Within one process, a counter of payments in progress does the same, so that most refusals come before the `202`. The loser of a race between processes
fails only when its deals have expired, since no earlier answer is certain.

## Two rounds

The files and the public index go out together, and one atomic catalog entry names them once all have their receipts. Two ways to drop that second round were not built.
Each deal could carry a part of the entry, but the replay would have to keep incomplete parts across checkpoints. Or the entry could follow the deals' first
acknowledgements, but it would then list deals that may be released.

Bundles [take under 10 s](#further-measurements) while the sealers have CPU to spare, and two or three times that when they have none. A mean of 7.2 s divided as follows:

| stage | seconds |
| --- | --- |
| The body | 0.3 |
| The read of the balance, the spool's sync, look-ups and the transfer of the slowest file | 2.7 |
| Its deal, seals and confirmation | 1.5 |
| The names | 2.7 |

So the second round is the first thing to remove. Next, the balance could be read during the body's transfer. Two thirds of the bytes are in files over 4 MiB, which go to bulk volumes.

Seven operators with one sealing round took 2,000 filings and 20 bundles a minute, which is 8.5 times their share of the peak. 15 bundles had a p50 of 7.7 s and at most 9.3 s, of which the names took 3.2 s; the filings' p99 was 3.5 s.
At 6,000 filings, other programs saturated the machine and left the sealers 1.25 cores. Nine bundles then took up to 30 s. Each is one run.

## Failures on the way

- `multer` reads ahead without a bound while its input is ready. The gateway gives it one piece only when it has asked for more.
- The first rule showed a bundle's paths to any token that could write them. Bundle ids are on the ledger, so a write-only token could read other clerks' names.
- Of four concurrent copies of one bundle, one got `409`. A rejected write now succeeds if every path has its file.

## Acceptance

A block's time cannot serve a deadline during an outage, so the gateway signs its own, and `verify` labels it as a claim. A file's receipt has it only on request, because
released verifiers reject unknown fields. Offline, only an account's first key can be linked to its id.

## The page's prices

The page hashes a public file with its own BLAKE3, at about 30 MB/s, to find it under another name. The maximum for names counted a checkpoint for each file, and now one for 64:
for 151 small files it is about 2.6 million credits by calculation, where 5.1 million were shown and 1.8 million charged.

**What remains.** A released deal's refund is not reserved again. In a full archive, the rest of a bundle goes as renewals, which have a quota.

## Further measurements

Ten files of 35 MB in all, with four sealing rounds, beside 33 filings a minute for each operator.

| Machine | Ordinary links | Bundles of each run | p50 | Slowest | Filings' p99 |
| --- | --- | --- | --- | --- | --- |
| 14 operators on 16 shared cores with IFMA (0d0fac07) | Independent | 20, 11 | 7.2, 6.8 s | **8.7, 7.9 s** | 2.9, 2.8 s |
| The same | Sphere | 14 | 8.1 s | 9.1 s | 3.5 s |
| The same, while other programs saturated the machine | Independent | 20 | 18.9 s | 28.9 s: **missed** | 25 s |
| 24 operators on 32 cores without IFMA, 24 bundles a minute, 22 to 29 cores busy (ce06cffb) | Independent | 13, 17, 22 | 8.5, 11.0, 13.4 s | 10.1, 15.3, 19.3 s: **missed** | 4.5, 30, 29 s |
| The same | Sphere | 20, 21, 29 | 12.7, 14.6, 20.3 s | 23.9, 23.4, 29.2 s: **missed** | 40, 52, 38 s |
