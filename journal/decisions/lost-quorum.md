# Restarting after a third of the weight is lost for good

## Problem

Without a quorum the chain stops k blocks above the last final one. Weight moves only through blocks, so the network
cannot recover by itself. Whatever replaces the voter set must keep old receipts and sealed copies valid.

## Options

| option | consequence |
| --- | --- |
| A new genesis from the last final state | The network id is part of every sealing key and signature, so all 120 TB would have to be sealed again, and receipts would belong to another network. |
| Offline weight decays automatically | Both sides of a long partition regain a quorum and issue conflicting receipts. |
| A record that the survivors sign | It needs a threshold below two thirds, which then becomes the network's real safety threshold. |
| Each operator configures the base block and the lost operators | Needs agreement among people. A node that is not configured follows nothing new. |

The last one is built. The ledger has one function for it, `State::remove_lost_operators`, which the engine applies to
the base's state before it validates the base's children. Votes sign the hash of their voter set, so votes from before
the restart cannot conflict with new ones, and the signing mark is reset once.

## What needed care

- The witness schedule changes with the set, so the base's witness proof no longer verifies. Each survivor witnesses the
  base for itself, and its rank delays its tickets as usual. It thus computes its own challenge for one block, but for
  a parent that it cannot vary.
- The survivors' set keeps its id, because ids follow from heights. The light client refused a different set with the
  trusted id, so clients would have been stuck until the next handover. The condition protected nothing, since whoever
  holds a third of the weight can sign a set with the next id too, and it is removed.
- The first version applied the restart only when the base was the last final block, so a node that restarted again
  before its next snapshot could not replay across the base. The fix then reported a wrongly chosen base as a corrupt
  block; a test caught that.
- A witness proof does not sign its rank. A dropped block could thus pass under the new set as a survivor's own, which
  its reset mark did not cover, and two of four survivors abstained permanently. Blocks that name another set are now
  ignored. So are blocks, certificates and snapshots of the old set above the base.
- With lock votes, the lost operators may have finalized a block that the survivors have only certified. The base is
  therefore at least the highest certified block, and [sometimes above it](../bugs/consensus/restart-drops-last-round.md).

## Result

`cargo test -p zinvault --test cluster lost_quorum` kills three of seven operator processes, among them two holders of a
saved file, and follows the documented steps. A new upload gets its receipt through the unchanged gateway, both receipts
verify from genesis, and the old file is back at three copies. The whole test took 31 s in the dev profile (measured,
one run).

Survivors with a third of the old weight or less need [an entry in the genesis file](../bugs/consensus/restart-strands-clients.md#a-third-or-less).
