# A third shard

## Problem

The chance that 60 destroyed operators of 600 lose a file grows with the archive: 0.16% at 40,000 volumes and 1.7% at 400,000 (simulated). The target is 0.2%
within 3.6 stored bytes a byte. A volume loses all holders with a chance of 0.095%, and a group of 16 + 2 fails with its third such volume.

## Options

Calculated for 400,000 closed volumes, except the first and the last row.

| shape | stored bytes | chance of a loss | |
| --- | --- | --- | --- |
| 16 + 2 | 3.38 | 1.7% | version 4, simulated |
| 16 + 2, with 54 distinct holders in each group | 3.38 | 1.2% | |
| 10 + 2 | 3.60 | 0.8% | no shape with two shards reaches the target |
| 16 + 3 | 3.56 | 0.008% | 3.67 with the peak's standbys at 40,000 volumes, and a new split of the pay |
| **24 + 3** | 3.38 | 0.014% | simulated: 7 of 50,000 sets |

24 + 3 has the space and the pay of 16 + 2. It also cuts the volumes that the loss of 120 operators costs from 23 to 3. What remains of the chance is mostly the
0.12% of the open volumes, which does not grow with the archive.

## Costs

- Nine signers fetch each byte instead of six, with 300 MiB of buffers instead of 200.
- Decoding reads 24 volumes instead of 16. [Shared decoding](../../docs/protocol/parity.md#reads-and-receipts-without-a-holder) divides that among the same 16 peers. The repair under sabotage was not simulated again at full size.
- One liar among the signers abandons a group. With a quarter lying and before probation excludes them, a group needs 13 attempts instead of 5.6 (calculated).

Below 50 operators a tenth is at most four, who almost never hold three volumes of one group, and nine idle signers are hard to find. Such networks keep 16 + 2.

Groups of version 4 stay. Regrouping would fetch the whole archive nine times, and 40,000 such volumes keep their 0.16% until they expire.

## Wrong guess

The benchmarks' archives repeat the holders of their first 40,000 volumes, which would have made ten groups fail together and understated the chance. The figures use 400,000 real draws.

Measured once on 50 real operators in the dev profile: all holders of the three members of one group were destroyed with their disks, and the files had three copies again after 46 s, of 90 allowed.

## Further measurements

The chance that any saved file is lost when operators are destroyed at once, of 600. The simulated rows draw 50,000 failure sets of 60, and 2,000 of 120, against the
ledger's placement with every volume closed and in a parity group: `cargo test -p zinvault-sim --lib default_shape -- --ignored --nocapture`.

| Destroyed | Volumes | Chance of a loss; mean volumes lost | Version 4 |
| --- | --- | --- | --- |
| 60 | 40,000 | none in 50,000 sets | 0.16%; 0.004 |
| 60 | 400,000 | 0.014%; 0.0005 | 1.7%; 0.04 |
| 120 | 40,000 | 7%; 0.3 | 58%; 2.4 |
| 120 | 400,000 | 56%; 3.0 | 100%; 23 |

At peak load, the 1,500 volumes that only [standbys](../../docs/protocol/standbys.md#a-third-standby) cover add 0.12 points to the loss of 60, and groups that version 4 formed keep
their odds (both calculated). With parity, a client's byte takes 3.38 bytes (simulated; the target is 3.5). With standbys it takes five or six.
