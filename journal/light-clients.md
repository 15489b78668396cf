# Verifying a receipt from genesis

## Problem

The voter set changes every 24 blocks. A proof of each handover with 600 voters has a 62 KB set and a 26 KB certificate,
which is 32 MB for each day since genesis. All figures here are calculated.

## Options

| Option | Proof for a year-old network | Cost for each node and round |
| --- | --- | --- |
| Every handover, Ed25519 lists | 12 GB | 1,200 checks of about 40 us |
| Every handover, BLS aggregates | Still gigabytes: the weights change, so each set must be shown | 600 pairing checks of about 1 ms, since gossip validates each precommit before relaying it |
| Skipping sets by overlap, Ed25519 lists | One set and certificate, plus one more each time that most of the weight has changed hands | As the first |

The last was chosen and is the only one built. Votes sign the hash of their set. If the signers hold over a third of a
trusted set's weight, one of them is honest, so the set is real; a quorum of that set then proves finality. Tendermint's
light client skips by the same argument. `journal/certificates.md` has the measured comparison with aggregates.

## Limit

A checkpoint is only a voter set and a block. It verifies an old receipt offline while the receipt's signers still hold
a third of its weight. After that the receipt must be fetched again, with a newer anchor. A checkpoint that proved every
old receipt offline would need every block hash, which is 100 MB a year.
