# Upgrading a running network

## Problem

Version 1 could gain a rule only through a switch in a new genesis file. Five such switches made 32 possible rule sets, and
no running network could get any of them. The released binary also bans a peer that sends a message that it cannot decode,
and its state has no field in which operators could record that they are ready.

## Two versions in one binary

| option | cost |
| --- | --- |
| Link the released ledger crate beside the new one | Node, holder, client and simulator become generic over two sets of types |
| Frozen copies of the state's structs, with conversions | Eleven structs twice, and a deep copy of a volume for each hash |
| **One set of types, and a list of the fields that version 1 encodes** | chosen: one line for each new field, and the compiler reports a missing one |

The risk of the third option is a version 1 rule that writes a new field. The root does not cover it, so nothing fails until
the upgrade, when nodes that restarted from a snapshot disagree with those that did not. `version1_replay.rs` therefore
migrates the state and its snapshot after every block of three chains from the released code, and compares the roots.

A header states its version by a marker that no version 1 height can equal. A state proof uses its first byte, which in
version 1 is the tag of an option. So receipts and stores decode without any state.

## Where the readiness goes

- In version 1 blocks, disguised as an existing record such as a profile update: that needs the owners' offline keys, and
  gives an old record a second meaning.
- In a batch of the first new block: nodes relay a candidate before they have its batches. One producer could then make
  all upgraded nodes relay a version 2 header at any time, and every released node would ban them.
- **In the block itself**, checked with the ticket. It adds 63 KB to one block for 600 voters (calculated).

Each statement names the end of its signer's notice period. A signer can name an early time, but five sixths of the weight
include half of it in honest hands. Statements are gossiped and not stored. A peer returns the earlier statement to a node
that restarted, so only a restart of all nodes at once starts the notice again.

Both versions' children are valid, and a laggard cannot see the new candidates, so it always produces its own. For five
time units, nodes that can activate neither yield to such a candidate nor witness it. A handover is then lost only if its
first witness lags, which has a chance of at most one in six.

## Proposals

An id that counts proposals can mean other changes on another fork, so the id is the hash of the changes, and an approval
carries the changes themselves. Proposing is then the first approval.

A limit on open proposals would let a minority fill it. Without one, 200 voters that approve each other's proposals add
1.3 MB to what every block hashes (calculated). So a voter approves one open proposal at a time.

Lowering `retention_ms` exposed an assumption: a volume expired with its *last* deal, which would have cut earlier deals short.
It now expires with the latest one.
