# A damaged last copy draws replacements without end

It was noticed when [salvaged copies](damaged-last-copy.md) were added. No replacement can finish, so each missed its deadline. The ledger
kept a few, cancelled the others and drew new ones. Each cancelled operator kept the volume on disk, until all operators had it.

Stopping as soon as the volume has enough salvaged copies would let two operators end a repair with false gaps. In protocol version 4 no
replacement with an audited salvaged copy is cancelled as surplus, and the draws stop at six such copies plus two for each missing holder.
If a quarter of the operators lies, eight draws are all theirs with a chance of 1.5e-5 (calculated). The honest ones go on asking for the gaps.

Test: `replacements_of_a_damaged_last_copy_stop_changing` in `zinvault-ledger`. Cost: ten to fourteen unpaid copies of such a volume.
