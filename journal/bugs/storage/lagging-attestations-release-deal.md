# Slow checks released a large deal that was being sealed

Found by a model's reading of the rules, in search of the cause of [one released deal of 1 GiB](../../decisions/flow-control.md#a-file-of-1-gib).

- **Symptom.** On a test chain, a deal was released although its holders sealed it and attested every record.
- **Cause.** A large file gets a seal record in every block. The ledger kept a copy's last 24 unattested records, which is 9 s of fast blocks. If checks took longer, as on a saturated machine, each attestation named a record that had gone, and the attested bytes did not grow until the sealing had ended. That fits a deal that was sealed in 16 s with a timeout of 15 s, but the logs of that run are gone, so it is not proven.
- **Fix.** In protocol version 4, the oldest eight stay until they are attested.
- **Test.** `attestations_that_lag_many_records_are_progress`.
- **Cost.** None: the number of kept records is the same.
