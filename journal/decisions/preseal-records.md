# Seals in the block of their deals

## Problem

On 1,000 nodes, `Saved` came 1.36 s after the deal's block, and the k blocks counted from a seal record that came two blocks after it.
Sealing was not the cause, since [nearly all of it preceded the block](sealing-on-arrival.md). These steps ran in sequence:

| from the three acknowledgements to | one-way delays | block inclusions | syncs | timers |
| --- | --- | --- | --- | --- |
| the deal's block at the holders | 1 to the producer, 2 for the block | 1 | | |
| the block of the last seal record | 1 and 2 again | 1, which the next block nearly always missed | 2 | grouping, up to 0.2 s |
| `Saved` | 3 direct ones, from the second sync; then 1 and 2 | 1 | | the holder's next record; for a standby, the block of its previous batch |

Now the second row is gone, and the third has [two direct delays](early-checks.md), which start at the deal's block.

## Options

| option | result |
| --- | --- |
| The entry holder orders the batches, and the holders store and record versions before the block | Not built. A skipped or reordered batch voids every later root, and so do the tickets |
| Seal at the candidate instead of the block | Not built. It gains one block of two, and each rival candidate costs a commit |
| Count from the acknowledgements as they are | Rejected. They state no sealed copy, so the k blocks would lie above no record of one |
| A root for each file in the acknowledgement | 96 bytes more for each deal, on every node (calculated) |
| **One root for each acknowledgement, checked with the attestation's samples** | Chosen. A leaf belongs to one chunk of one copy, so any path to the root proves that it was known. Skipped deals and reorgs change nothing |

A preseal only dates a seal. `Saved` still needs the synced copies, their attested records and the standbys, and its block must be final. What is given up:
the records of the *stored* roots are final, but need not lie under k blocks. Those roots differ from the presealed copy in 32 tickets a block. A [review](what-a-receipt-buries.md) later made each preseal an outcome of its block.

Three details were needed for soundness:

- A `Saved` also proves the earlier deals of its volume. Its seals therefore extend the previous ones, and are never lower. One deal without a preseal delays the next two or three blocks' deals too.
- A ticket's stored leaf is not its presealed one. The attester decodes such a sample and seals it under the zero salt, which takes it 40 µs with IFMA (calculated).
- A holder could announce many versions to get new samples for one false root. Only the first check of an append covers its preseal.

## Batches

Faster blocks would have raised the holders' batches with the block rate. Records of presealed deals are not urgent, so an operator now sends one batch in each slot, and a batch may
have several records of a volume. With only the last record, the attestations of the earlier versions were useless.

One record for all of a volume's sealers was not built. It adds a direct delay to the collector, and every node would still verify each sealer's signature.

## Results

Simulated with 40 operators and 10,000 files of 280 KB a minute for 30 s, one seed each, at version 5's pace and before its tickets lagged. Each row lacks one change, by `preseal-records-switches.patch` on the commit "Wait longer for preseals".
A cell has the receipts' p50 / p99 and the mean time from the deal's block to `Saved`, in seconds, and then the batches a second. Differences under 0.05 s, or 0.5 s on slow links, are noise.

| | 0 to 200 ms, independent | 0 to 200 ms, sphere | 0 to 2 s, independent |
| --- | --- | --- | --- |
| all changes | 2.26 / 2.93; 0.84; 221 | 3.43 / 4.02; 1.17; 196 | 9.8 / 15.3; 4.7; 158 |
| without preseals, and so without early checks | 2.44 / 3.09; 0.93; 208 | 3.90 / 4.55; 1.29; 191 | 10.7 / 16.9; 5.0; 129 |
| without early checks | 2.32 / 2.97; 0.92; 217 | 3.51 / 4.20; 1.29; 198 | 10.1 / 18.7; 5.0; 142 |
| without slots | 2.23 / 2.85; 0.75; 587 | 3.39 / 3.94; 1.08; 389 | 9.6 / 14.0; 4.5; 185 |
| three holders check each standby | 2.25 / 2.96; 0.81; 219 | 3.40 / 4.03; 1.15; 199 | 9.6 / 14.5; 4.5; 150 |
| without the limit of six deal batches in a round trip | | | 10.8 / 26.6; 5.3; 171 |
| **slots start with each batch, as landed** | 2.28 / 2.92; 0.86; 175 | 3.41 / 4.09; 1.20; 158 | 10.2 / 16.7; 5.2; 122 |

The last seal follows the deal by 0.02 blocks on average, instead of 1.9 (sphere: 2.5). Checking a standby from two holders saves only 4% of a node's bytes, and costs up to 0.03 s.
The other rows had slots that a volume's sealers shared by their clocks, so that its deals would wait half a slot for the last of them instead of three quarters. That took a quarter more batches.


The same binary on 12 real operators, with 1,200 files of 280 KB a minute and one run each. Builds shared the machine. The two independent runs had blocks of 0.20 and 0.15 s, which is about 0.35 s of their difference.

| links of 0 to 200 ms | preseals | receipt, p50 / p99 | transfer, mean / p99 | deal's block to confirmation, mean | seals in the deal's block |
| --- | --- | --- | --- | --- | --- |
| independent | off | 2.85 / 3.56 | 0.62 / 0.86 | 1.65 | 0% |
| | on | 2.00 / 2.62 | 0.66 / 1.14 | 0.92 | 99.5% |
| sphere | off | 3.36 / 3.90 | 0.53 / 0.72 | 2.06 | 0% |
| | on | 2.82 / 3.61 | 0.55 / 0.78 | 1.41 | 99.1% |

On the sphere, the slowest upload took 5.0 s instead of 4.5 s, and the slowest transfer 1.9 s instead of 1.3 s, probably because of the wait for sealing.

## What failed

- **A timeout of 0.3 s for the root.** On 1,000 nodes whose hosts lost 23% of their time to other tenants (commit a2bfc6f6), only 27% of the first host's uploads were presealed. The others paid the wait
  and the old path, and their urgent records raised the batches to 388 a second. The guess had been that a wait should not exceed what it saves. But the record needs the same sealing, so waiting
  to the end is always faster. The limit is now 0.9 s, and urgent records keep to the slots. That was not measured again at this size.
- **A burst on sealers with a 16th of their declared rate** released deals in three of five simulated seeds, and in one without preseals. In each release that was traced, a single sealer of the volume was late, which the [rule for overloads](../bugs/uploads-and-reads/burst-releases-deals.md) now covers.
- **A loss between the preseal and `Saved`** left the preseal valid, and the receipt named the emptied copy's zero root and the loss's block. One of 108 new seeds of `random-faults` found it. A loss report now removes the holder's preseals.
- **An empty file** had no presealed piece, and voided the root of its whole batch.
- **A root without its leaf count** let a holder choose how to cut the tree. Limiting an early check to four roots avoided that, but excluded a tenth of the appends.

## What stands in the way

- **Fresh uploads won 1% of the blocks** in that run, against 1.9% for the earlier protocol on the same hosts, which had 4.2% on hosts with spare CPU. A fresh ticket needs a record of a synced version, a refresh ticket nothing,
  and version 5's lottery leaves about 30 ms. A presealed unit now seals its tickets outside the sealing queue. The remedy that remains is a ticket that needs no record, like a refresh ticket. Then nothing but honesty makes a holder store it.
- **The acknowledgement waits for sealing**, about 40 ms for a batch of the peak on one core with IFMA, and 230 ms without (calculated). Files above 4 MiB and migrations have no preseals.
- **An attestation takes two blocks** to be recorded, about as long as the check itself.
