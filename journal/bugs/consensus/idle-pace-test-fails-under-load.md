# The test of the idle pace fails on a busy machine (open)

Found by `lone_upload_on_an_idle_network_gets_a_receipt_and_blocks_slow_again`.

- **Symptom.** Blocks had not slowed at the expected height, after the start or after the upload. It failed in two runs of the suite, and in 7 of 24 concurrent runs.
- **Cause.** Unknown. Its last assertion now prints the chain's records.
- **Fix.** None attempted.
- **Test.** No deterministic one.
