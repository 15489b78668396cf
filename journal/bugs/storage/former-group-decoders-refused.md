# A member refused its former parity group's decoders

Found by a model's reading of the code.

- **Symptom.** That group could not decode at withheld positions.
- **Cause.** Only the current group's operators were custodians.
- **Fix.** A member also serves the keepers of its former group.
- **Test.** `group_with_a_lost_withheld_volume_reveals_nothing_and_serves_its_public_files`. It does not isolate this fix, since in a network of its size almost every operator is a custodian.
- **Cost.** More operators can read a withheld file.
