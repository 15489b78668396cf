# A migration beside the peak

## Problem

At most 40 volumes were open, so about a sixth of 600 operators sealed, and 40,000 files of 280 KB a minute had a p99 of 24 to 35 s. Raising that number alone would not help the filings. A volume is sealed
in order, so a filing cannot pass a migration inside one, and each further active volume costs every node about 20 batches a second.

## Options

| option | verdict |
| --- | --- |
| One class that grows | Not built. The migration would fill 13 volumes to their rate limit, the filings of those would be refused, and the batches would triple (calculated) |
| A priority flag in the deal | Not built. It needs a new record, and still cannot reorder a volume |
| A third class for migrations | Not built. A small network has too few slots for three, and earlier releases could not decode the order |
| **Migrations use the bulk volumes, and each class grows with its own load** | Chosen. The sender's choice of a volume is the flag, so nothing in a record changes |

The window decides, from what a flow has unacknowledged. The largest account of the peak has about 8 MB, so the threshold is 16 MiB. A sender that ignores this gains only what it had before.
The price: a filing above 4 MiB, which is one in 200, shares a bulk volume with the migration.

## Bursts must buy no draws

Opening a further volume takes about 12 MB of load, and filling one takes 1 GiB. A coalition could draw holders that cheaply until it gets a whole volume. So the queue never closes volumes to shrink, one file counts for at most
128 MiB, and a further volume that ends unused lowers the limit until twelve have filled. Volumes are now overtaken after four lengths of the queue instead of three, so the free draws remain a third of the fills: 1/4 + 1/12.

In the ledger's test of 22,400 volumes on 600 operators, a quarter of them kept the queue at its limit and moved their own volumes to the front, both at no cost. They had 1.7% of the clients' bytes
in volumes of their own, against 1.5% when they do nothing and 2.9% when they pay to fill the others.

## 100 operators

The question for several hosts: does the queue grow quickly enough, and what does a migration's start do to the filings? 100 operators ran on 20 hosts of 8 cores without IFMA, and four gateways on four more, with links of 0 to 200 ms. Each row is
one run of 8e809396 or just before it, with the pace of version 4, and a catalog log of 512 locations.

| load | filings: p50, p99 | the migration | batches a second | sealing cores |
| --- | --- | --- | --- | --- |
| The peak alone, for 7 s; one sealing round | 4.0, 5.4 s | | | |
| The peak and 40,000 named files a minute, for 45 s | 5.4, 12.8 s | 110 of 187 MB/s | 275 | 49 |
| The same with four rounds, which is three times the capacity | 23, 58 s | 15 MB/s | 256 | 84 |
| 1,000 filings a minute, and 92 scans of 72 MB in 30 s; one round | 3.8, 5.2 s | 153 MB/s from the first byte to the last receipt; 220 offered | 132 | 58 |

The two rows with named files had uploads without a receipt at their timeouts of 30 and 60 s, nearly all of them the migration's, and the percentiles leave those out.

- The queue grew as intended: 15 bulk volumes took deals 6 s after the start, and the migration reached its rate. It added few batches.
- **Its first seconds buried the four active volumes**, at 30 to 40 MB/s each, and their sealers stayed late. Hashing by file id also gave some volumes several scans at once, which waited up to 19 s.
- After 20 s the account's catalog log was full, and the migration stopped for seconds at a time. Version 5 has eight times the limit.
- The migration filled its account's buffers at the entry holders, which its filings share.
- Sealing threads waited twice as long as they ran, since five operators shared a host. A filing passes only the work of its own process.

Senders now keep each bulk volume to 12 MiB/s while another one has room, spare ones included. Entry holders count a migration's admitted bytes before any sealer is late, and buffer the two classes apart.
**These corrections were not measured at that size.** Sealing bulk work on threads of idle priority, which would protect filings across processes, was not tried.

One later run, of 40,000 named files of 28 KB a minute on 20 operators, got under five cores of a saturated machine and says little. The catalog log no longer filled, but only 17,000 files a minute were saved.
The filings, some of the same account, had a p99 of 32 s, most of it in the look-up, which has no priority for them.

## Version 5 on faster hosts

The question: with the corrections and the new pace, does one gateway sustain the migration, and what do the filings lose? Hosts had 8 cores with IFMA and 10% to 12% of stolen time. Each row is 36 s of 40,000 named files a minute.

| | filings a minute | their p50, p99 | the migration | its p50, p99 | its gateway | the nodes' hosts |
| --- | --- | --- | --- | --- | --- | --- |
| b54c70af, 42 operators on 14 hosts, one round | 3,000 | 1.8, 2.6 s | 185 MB/s | 4.2, 5.9 s | 1.6 cores, 1.2 GiB | 56% busy |
| c664a438, 48 operators on 16 hosts, two rounds | 20,000 | 2.7, 6.0 s | 181 MB/s | 4.9, 8.4 s | 1.9 cores, 1.3 GiB | 68% busy |

The guess that the gateway or its catalog was the limit was wrong. The catalog also took 40,000 tiny named files a minute for 147 s, on four shared cores, without a refusal. So no ledger rule changed.

In the second row the busiest account, with 16 MB/s, had a p50 of 4.4 s and a p99 of 7.4 s, and the others 2.5 and 4.2 s. It had crossed the 16 MiB, and a migration's slower acknowledgements then kept it above them.
The threshold is now 4 MiB for each active ordinary volume, up to 48 MiB. **That correction has only a unit test.**

Accounts were also hashed to volumes. With 9,000 Zipf-distributed ones, the load of each of 11 volumes then has a deviation of 44% of its mean, so one or two are at their rate limit, and their senders pay a refusal and
a request for admission (calculated). A sender now spreads what exceeds 1 MiB/s, which halves that deviation. Lowering the target rate would have done the same with more batches for every node. The gain was not measured by itself.

## Several small files in a request

[Built later](small-files.md). At 30,000 files of 8 KB a minute, an upload cost the gateway 0.9 ms. Its profile was flat: 15% task switches, 12% allocation, and no other entry above 2%. Only a gateway with
hundreds of files a second for one volume could form groups without waiting.

## Further measurements

Measured once each on commit c664a438, on ordinary independent links. Unless a row says otherwise, 48 operators with two sealing rounds ran on 16 hosts of 8 cores with IFMA, and three gateways for 200 accounts on three more.

| Case | Result | Target |
| --- | --- | --- |
| On 1,000 nodes (3806dabb): the peak beside 40,000 named files of 280 KB a minute, for 57 s; the hosts were 69% busy | Filings' p50 4.6 s and p99 12.7 s, at 54 of the 60 gateways. The migration's own samples were lost | 5 s at its full rate: **missed** |
| The peak beside 40,000 named files of 280 KB a minute, for 36 s; the hosts were 68% busy | The migration got 181 of 187 MB/s. Filings' p99 6.0 s; 4.2 s for the migrating account's own, and for all but the busiest account, which that commit took for a migration | 5 s at its full rate: **missed** |
| Scans of 72 MB through one gateway, 300 MB/s offered | 293 MB/s; 220 MB/s from the first byte to the last receipt | 200 MB/s |
| 160,000 files of 32 KB a minute | p99 4.3 s | 6 s on 1,000 nodes: not run at that size |
| One file of 1 GiB by HTTP; S3. Five operators on a host of 4 cores each, four rounds. `put` was not timed | 39; 38 MB/s, where the slowest holder seals 82 MB/s | 70% of that: **missed** |
| Over twice the sealing capacity for a minute; ten operators and the gateway on one host of 8 cores, four rounds, three runs (d2e8b22e) | Light accounts' p99 6.0, 9.1 and 9.5 s, against 2.4 to 4.0 s for the slowest upload before. They had 11% to 18% of their uploads refused. Normal again within 6 s | Twice the normal: **missed**; 15 s |
| Four to five times; seven operators on four cores of a saturated machine (b97d3c36); the same on the sphere | Light accounts' p99 7.7; 13.9 s, with 31%; 48% refused | **Missed** |
| About 15 times the capacity; ten operators on a host of 2 cores each, eight rounds, no IFMA | Light accounts' p99 7.9 s, with 77% refused. The hosts were idle for 21% of the time | 90% useful: **missed** |
| Anonymous memory of seven nodes after a burst; 90 s later; 150 s later (d2e8b22e) | 65 to 84; 49 to 74; 33 to 50 MiB. A gateway keeps its cache | |

The highest rates were limited by the test's hosts. One gateway saved 174,000 files of 8 KB a minute with a p99 of 3.3 s, at under 1 ms of CPU each.
Two others fell behind at 87,000 and 135,000, on hosts that lost 52% and 38% of their time to other tenants and also ran the generator. In bytes, nothing broke at 293 MB/s, where the operators' cores could seal about 1 GB/s (calculated).
