# A public file at a withheld file's parity positions got 503

Found by a model's reading of the code.

- **Symptom.** It was unreadable from the loss of its volume until the repair.
- **Cause.** Only custodians can decode those positions, but a reader asked six random nodes.
- **Fix.** It also asks the shards' holders.
- **Test.** `group_with_a_lost_withheld_volume_reveals_nothing_and_serves_its_public_files`. It does not isolate this fix, since in a network of its size almost every operator is a custodian.
- **Cost.** Further requests before a read fails.
