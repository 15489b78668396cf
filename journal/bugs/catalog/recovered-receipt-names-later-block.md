# A receipt that was fetched while its holders restarted named another block

No disk was lost. When a volume's holders and standbys do not answer, a client asks other nodes to recover the receipt. They
used the ledger's proof, which is the volume's last `Saved` outcome. It covers every file, but is the first proof only of the last
files. A repair from parity stored the same proof for good.

| option | result |
| --- | --- |
| The client rejects a recovered receipt while the holders are in good standing. | It cannot tell a first proof from a later one, since `Saved` does not state where it starts. It would reject right answers too. |
| The ledger keeps every proof. | Its state would grow with the files. |
| **The recovering node reads the first proof from its blocks.** | Chosen. It reads the blocks above the deal until one covers it, at most 1,024 for a request. A repair also searches the blocks first. |

Without those blocks the node gives no answer, and the client reports `503`. The ledger's proof replaces the first only if the volume has no
good copy, or if the ledger is stalled and cannot say so. Otherwise files would have no receipt after the loss of their holders.

The first version let a repaired copy search the blocks only after it was stored. Its record then made the volume good again while no
node had a proof, and `history` failed for a few seconds. A repair now searches, or stores the ledger's proof, before it seals.

The cost: between the failure of all holders and standbys and their suspension, a file that is older than the retained blocks has
no receipt. Its bytes stay readable, and a status asks for the ledger's proof by a route of its own, since it names no block. Nodes of fe01e26 still answer with the ledger's proof. A field in `Saved` for the previous saved
length would let clients check that a proof is the first, and needs a new protocol version.

Tests: `receipt_names_the_same_block_after_its_holders_are_destroyed`, `ledger_proof_replaces_a_first_one_only_without_its_block_and_its_holders`,
`status_and_receipt_of_a_pruned_file_are_served_while_its_holders_are_down`.
