# CreateBucket was acknowledged from an expired entry

Found by a model tester of the gateway.

- **Symptom.** The request got `200`. After a restart of the gateway, the bucket did not exist.
- **Cause.** Any existing setting made the request a no-op, and the gateway's cache keeps expired entries.
- **Fix.** A setting that is older than half a term is written again.
- **Test.** `refused_copy_pays_for_no_renewal_and_old_bucket_is_written_again`.
- **Cost.** About 1,500 credits and a new creation date, at most once in half a term.
