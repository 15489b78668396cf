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
light client skips by the same argument. `journal/decisions/certificates.md` has the measured comparison with aggregates.

## Limit

A checkpoint is only a voter set and a block. It verifies an old receipt offline while the receipt's signers still hold
a third of its weight. After that the receipt must be fetched again, with a newer anchor. A checkpoint that proved every
old receipt offline would need every block hash, which is 100 MB a year.

## Following the chain

A client fetched the proof of every final block: 54 KB and 450 signatures with 600 voters, twice a second, also while idle. For 9,000
gateways that is 13 Mbit/s from each operator (calculated). A receipt brings its own certificate, so the final height only has to say
when to ask. The client now takes it from the second highest of three nodes' reports. It verifies a proof before a read that depends on
it, after 18 blocks or 10 s, or when no second node confirms a report within 1 s. A node whose tip is final elsewhere is replaced at
once; a frozen one used to occupy its poller for 58 s.

The first guess was that the k blocks hide the request for the deal's proof. On 1,000 nodes, only 1.3 s remained after `Saved`
(measured), and its finality, the report of that, a new connection to a holder and the chain proof followed in series, for about 2.1 s
(calculated). While finality is fast, the client now asks a holder one block after `Saved`, and the holder keeps the request. The chain
proof is requested beside it, from two nodes. The gain has not been isolated: 20 nodes finalize too fast to show it.

Each client still holds three long polls for the tip, with about ten small responses a second.

## Further measurements

`cargo bench -p zinvault --bench receipt_size` measures a receipt with 600 voters, in a volume with the most deals
(131,072), saved during the upload peak and fetched 100,000 blocks later. The last column is calculated from the
encodings, with a lock quorum of 450 signers.

| form | bytes in protocol version 1 | from version 2 on |
| --- | --- | --- |
| Compact receipt file | 3,289 | 3,300 |
| The chain proof file that a block's compact receipts share | 125,292 | 78,000 |
| Standalone receipt file | 128,512 | 81,000 |
| Body of a gateway response | 128,320 | 81,000 |

Each voter set change that a proof must show adds 72 KB to the chain proof (calculated). None is needed while the
signers hold over a third of the founders' weight.
