# A large file is saved beyond the bonded capacity

A model tester of storage and repair stored a file that was larger than any operator's capacity. It got a receipt, and after one
holder failed, no operator had room for the repair. In production that takes files of several GiB and small or nearly full operators.

A volume reserves only `volume_bytes`, and nothing compared a deal's size with the bonded capacity. The first idea was a refusal by
the holders alone. Uploads to several volumes of one operator would then race, and nobody would check the room for a repair.

In protocol version 4 the ledger checks each deal that takes a volume more than an eighth beyond `volume_bytes`: against the holders'
limit for new copies, the standbys' capacity, and the room of one other operator. The entry holder makes the same check before it reads the body.

Tests: `file_above_the_capacity_of_every_operator_is_refused` and `large_file_needs_capacity_at_its_holders_and_standbys_and_for_a_repair`
in `zinvault-ledger`, and `file_beyond_the_bonded_capacity_is_refused_before_its_body` in `zinvault-holder`.

Cost: one full standby keeps such files out of its volume. The room for a repair was at first [not reserved](../consensus/later-uploads-block-large-repair.md).
