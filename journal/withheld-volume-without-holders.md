# Parity groups with a withheld file leaked it, and failed public reads

Both were found by a model that read the code.

Only a volume's holders told the ledger where a withheld file lies. While all three were down, its shards stayed public at those
positions. The shards' holders now decode the deal list and record the positions if they reach no holder for a time unit.

Only custodians can decode those positions, but a reader asked six random nodes, so a public file of a lost volume got `503`. It now
also asks the shards' holders. A member that has joined another group also serves the keepers of its former one.

Test: `group_with_a_lost_withheld_volume_reveals_nothing_and_serves_its_public_files`. It does not isolate the last two fixes, since
in a network of its size almost every operator is a custodian.
