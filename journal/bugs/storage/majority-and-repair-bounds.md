# Agreement and repair need more than an honest majority (open)

Found by a model's comparison of the promises with the manual. The goal is agreement whenever honest operators do most of the sealing, and
repair within 15 minutes of any failure. The manual assumes over two thirds of the weight for both.

- **What holds for a majority.** Under half of the weight can neither lock conflicting blocks, nor split online nodes while delays are within their bound. See [finality](../../../docs/protocol/finality.md#safety).
- **Why not with unbounded delays.** Let a share q of the weight suffice to finalize, and let a share a sign both sides of a partition that halves the rest. Both sides finalize unless q > (1 + a) / 2. Tolerating a just under a half takes q = 3/4, and then the loss of a quarter stops all receipts and repair records instead of the loss of a third. The weight of lost operators must also pass to their replacements, which turns a minority into a [majority of one side](../../decisions/founder-weight.md) if the partition lasts.
- **Why no repair is recorded with a third offline.** The same inequality: survivors cannot tell dead operators from partitioned ones. They make interim copies instead, so the bytes are copied in time and only the record waits.
- **Why a file can be lost.** If a tenth of the operators vanishes, any bounded number of copies and shards can all lie with them. More of them lower the odds, and none makes them zero.
- **Why sabotage can delay a repair.** A replacement that never seals looks like a slow one until its deadline, and each draw can pick another. More concurrent replacements lower the odds, but take the sealing rate that the other repairs need.

Expected failures: `coalition_of_two_in_seven_stays_under_a_third_while_two_others_are_partitioned`, `repair_is_recorded_while_three_of_seven_operators_are_offline`, and the test of the known issue about mass failures.
