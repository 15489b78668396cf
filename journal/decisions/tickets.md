# Binding tickets to paid files and to the tip

## Problem

If any sealing hash is a ticket, honest work is limited by uploads and a cheater's only by CPU. At the peak, honest
holders seal 280 MB/s in total (calculated: 20,000 files of 280 KB a minute, three copies). About a dozen cores match
that at four rounds. The accessible part of Kan's "Economic Proof of Work" has no cap on tickets and no link to payment.

## Options

| Option | Why not |
| --- | --- |
| A target over any sealed chunk | Re-sealing under new nonces or junk is free grinding |
| The hash of a stored chunk with the tip | A free try on every fork, which is the case that Chia's analysis warns of, and no new sealing is needed |
| An outside beacon, as Filecoin uses drand | Another party to trust |
| The ledger lists the chunks; a witness's VRF gives the salt | Chosen |

The state at the tip lists each operator's tickets, and the due time scales with their count. More junk therefore
dilutes its owner's tickets. The leaf hash of the stored chunk is the ticket, and a block that is won on an upload chunk
must record a replica root that contains it. A verifier decodes one chunk and follows two Merkle paths.

A block's hash leaves out its own witness proof, and the child commits to it. Otherwise two ranks that sign one
candidate would make two blocks, and split the finality votes over identical contents.

## Result

The [simulator](../../docs/internals/simulator.md) runs junk mining and grinding against this lottery and against plain EPoW. An
attacker that is both the producer and the first witness can still grind the next challenge. That raises its share of
blocks, but not its weight, and receipts rest on weight.
