# What a migration adds to every node's consensus work

## Problem

Beside a migration, [1,000 real nodes](saving-at-full-size.md) used 0.61 core each instead of 0.36, and 0.15 of the increase was in the consensus and peer threads. The guess was that batches grow with the active volumes.

That run's samples show the increase on nodes that seal nothing. Figures are medians; the hosts were also busier, which raises the cost of equal work by an unknown factor.

| | the peak | beside the migration |
| --- | --- | --- |
| an observer's `chain-driver`; `peers`, in cores | 0.096; 0.043 | 0.167; 0.083 |
| the same for a voter with under 0.02 core of sealing | 0.212; 0.144 | 0.301; 0.226 |
| Mbit/s that a host sent for each of its nodes; the lowest decile | 32; 25 | 84; 67 |

## Counts

Simulated with `latency --blocks 2` on 1,000 nodes, one seed each, over 10 and 15 s of load, with temporary counters. The simulator has no migrating account, so 60,000 filings a minute stand in for the sum.
Messages are the copies that the mean node sends in a second.

| | 20,000 a minute | 60,000 |
| --- | --- | --- |
| batches of deals a second | 90 | 97 |
| batches of seals a second | 178 | **386** |
| floods; their KB | 328; 2,070 | 339; 2,990 |
| batches in those floods; votes | 1,040; 15,500 | 1,840; 14,800 |
| votes on the grid; their KB | 148; 610 | 146; 580 |
| blocks and candidates; their KB | 114; 400 | 109; 500 |
| certificates; their KB | 18; 530 | 17; 520 |
| gossiped deals and seals | 2 | 0 |
| signature checks a second | 4,660 | 5,500 |
| cores in the model; Mbit/s sent, with files | 0.29; 34 | 0.37; 51 |

So the guess is half right. Seal batches double, but they share the floods, and the number of messages does not grow. Four fifths of the further signatures are the deals' own.

A profile of `chain-driver` on 12 real operators under 50,000 offered files of 2 KB a minute is flat: 23% signatures of records, 17% applying them, 10% task switches, 8% decoding, 4% votes and 4% encoding for the links.
It has only 580 samples, from an overloaded machine.

## Options

| option | outcome |
| --- | --- |
| Skip the decoding of a flood's duplicates, and encode each batch once for all links | Not built. At most a tenth of that thread in the small network, and less beside 600 voters. The first needs length prefixes, which change the wire format |
| Fewer seal batches for bulk volumes | Not built. It changes the timing of `Saved`, and could not be measured at full size |
| A counter of gossiped batches, `zinvault_gossiped_batches_total` | Added, for the question below |

Nothing was made cheaper.

## What stands in the way

The model explains 0.08 of the 0.15 core, and 17 of the 52 Mbit/s. The rest of the traffic was on all hosts, and is about what gossip and the grid would add if the authors of batches had [given up on the mesh](near-mesh.md):
0.53 MB of batches a second, in about eight copies (calculated). One window of 64 batches with 17 late ones starts that for 30 s. It would also explain why the observers' `peers` threads doubled.

The simulator does not confirm it. With 200 nodes at 60,000 a minute, at most 1% of the deals and seals were gossiped under load, both with 15% of the operators starved in turn and with 0.29 core for every node. But it has no scheduling delays.
The next run at full size should read the counter first.
