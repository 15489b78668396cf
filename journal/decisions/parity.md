# Parity groups

## Problem

With three copies, the destruction of 60 of 600 operators takes all holders of about 38 of 40,000 volumes, in every one of
2,000 failure sets. That is 100,000 files with valid receipts.

## Group shape

Simulated: 2,000 failure sets against the ledger's own placement of 40,000 full volumes on 600 operators, all of them in
groups. Open volumes and their standbys are not included, so this is the gain of parity by itself.
`cargo test -p zinvault-sim --lib default_shape -- --ignored --nocapture` printed it in fe01e26. Large networks now use [three shards](third-shard.md).

| shape | storage | 60 destroyed: sets without loss | mean volumes lost | 120 destroyed: sets without loss | mean volumes lost |
| --- | --- | --- | --- | --- | --- |
| three copies | 3.00x | 0% | 38.4 | 0% | 314 |
| 8 + 2 | 3.75x | 99.85% | 0.004 | 75% | 0.68 |
| 12 + 2 | 3.50x | 99.95% | 0.0015 | 56% | 1.5 |
| **16 + 2** | 3.38x | 99.9% | 0.003 | 39% | 2.5 |
| 24 + 2 | 3.25x | 99.7% | 0.009 | 17% | 5.0 |
| 32 + 2 | 3.19x | 99.3% | 0.021 | 4% | 8.9 |

The rows from 8 to 16 differ by one or two sets at 60 destroyed, which is noise. 16 is the narrowest of these shapes that
leaves room for standbys below 3.5x. Wider ones also lengthen decoding, which reads the whole group.

## Decisions

**A shard is an ordinary volume.** Its signers stage the bytes, and the ledger creates it with one saved deal and three
empty copies. Sealing, attestation, audits, repair and exits then needed no second path. Creating the volumes before
the agreement was rejected on paper: an empty closed volume is removed, and no replacement can finish one.

**Decoding is one more peer of a volume source.** It answers the queries of the replica protocol, and its answers pass
the same checks as a peer's. Repair, healing, interim copies and reads share it. It ranks below connected holders and
above unconnected ones, since a dead holder can cost a timeout of 24 s.

**Inputs are verified one by one.** Holders could serve raw ranges, which would save the fetch of 17 deal tables and of
the segments' ends. But one wrong range among 51 sources could then be found only by trying subsets.

**A node decodes for the client.** Otherwise the client needs the replica protocol and 17 times the download. It still
verifies every segment.

**Members are not frozen.** A closed volume takes an upload of 16 GiB for 14 hours. Waiting that long keeps five copies
of most new data, and freezing earlier refuses large uploads. A group encodes a prefix instead. A late deal takes only its
own volume back to standbys.

**One rule for a damaged group.** A lost shard and a repeated triple both make the coverage lapse, and the members
regroup while the old shards stay. Recomputing a lost shard in place would need its outboard before its first segment,
and thus a second pass over the group.

**Pay comes from escrow.** A ninth of the members' escrow moves when protection starts. A pool funded at upload would
have had nothing for the volumes of an upgraded network. A member's own pay is spread over a term up to 0.4% longer.

## Disagreement

Calculated for a coalition with a quarter of the draws:

| rule | groups that end with six dishonest signers |
| --- | --- |
| A majority of four replaces the others | 3.8% |
| The same, with at most three replacements | up to 1% |
| **Any disagreement abandons the group** | 0.14% |

The last rule needs up to 5.6 attempts for a group while the whole quarter lies. Probation for those who contradict a
majority lowers that. Simulated, with 4 of 16 operators lying or silent in every group and volumes of 16 MB: after 13
minutes, 64 volumes had parity and 6 waited after an abandoned group.

A fraud proof from one row of chunks was designed and not built. Before the agreement it needs the liar's chunk, and so
up to 20 rounds of bisection on the ledger. After the agreement it applies only to six colluders, who can as well keep
right shards, pass every audit and refuse to serve them. Without it a liar risks probation but not its bond, and four
colluders can put two honest signers on probation.

## Wrong guesses

- The first read without holders failed on real processes. Deal entries were laid out with the wire encoding, which
  adds a version byte, so each overlapped the next. The decoder's check against the deal root turned that into an error.
- Decoding repairs first had no deadline and no window, like any repair without a live holder. A stalling replacement
  would have kept the most urgent repairs. They now count, with time for reading the group.

## Results

Measured on 12 real operators in the dev profile without standbys, on an overloaded 8-core machine, once: after the
three holders of a 2.3 MB file were destroyed with their disks, a read took 2.3 s, a new client verified a receipt, and
three copies were final after 34.5 s (deadline 90 s).

Simulated with `mass-failure`, without standbys. The repair time includes the shards' copies, which add an eighth.

| operators destroyed | volumes decoded | files lost | all at three copies (deadline 900 s) |
| --- | --- | --- | --- |
| 2 of 20 | 0 | 0 | 698 s |
| 4 of 31, two seeds | 1 and 2 | 0 | 887 s and 872 s |

Upload path, simulated with `load-swing` on 20 operators, volumes of 32 MiB and no standbys. Receipt p99 without and with
parity was 55.8 s and 61.7 s for one seed, and 60.0 s and 62.3 s for another. Two seeds do not separate that from noise.
The simulator charges the sealing of shards, but not the signers' traffic, which is six fetches of each byte.

## Short groups

Version 2 formed a group of any size after `parity_wait_ms`, and never merged. An archive that closes one volume at a time got
groups of one, and stored over 9 bytes for each byte. Its standbys would have stored 5.

| option | result |
| --- | --- |
| Form only groups of twelve or more | No merging, but eleven volumes of each size stay at five copies, and version 2's groups stay (on paper) |
| Fill a group with any smaller volumes | Four long and twelve tiny members make a full group at 4.5x that can never merge (on paper) |
| **Form a group if its shards are smaller than the standbys and half of the shards that it replaces** | Chosen: one rule forms and merges |

In a ledger test on twelve operators, one volume at a time never stores over 5.0x. The factor is at most 3.61 from 60 equal volumes on, and
under 3.6 from 72. Sizes that an uploader chooses reach 5.0 and no more. These figures leave out shards that are still being sealed, since the
standbys must outlast that. The price is traffic: a group that grows from 4 to 12 members is encoded up to five times (calculated).

Members may now differ in expiry by a sixteenth of the term instead of 1/256, or a volume every two days would never find eleven
others. That keeps a slow archive's volumes about 3% longer. A merge refunds the old shards' escrow by length; an even split would
have paid the holders of short members from the escrow of long ones.

A group with two lost members can decode those two, but no third. It therefore lapses at two, not at three.
