# Parity leaked a withheld file whose holders were down

Found by a model's reading of the code.

- **Symptom.** Its shards stayed public at the file's positions.
- **Cause.** Only a volume's holders told the ledger where a withheld file lies.
- **Fix.** The shards' holders decode the deal list and record the positions if they reach no holder for a time unit.
- **Test.** `group_with_a_lost_withheld_volume_reveals_nothing_and_serves_its_public_files`.
- **Cost.** That decoding.
