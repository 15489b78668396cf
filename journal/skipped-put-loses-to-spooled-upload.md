# A `put` of unchanged content can lose to an upload that waits in a spool

Found by a model's review of the intents.

- **Symptom.** A gateway answers `202` for a path and stops. `put` confirms the path's old content. The gateway resumes, and replaces it.
- **Cause.** The skipped `put` leaves no record, and the upload has left none yet.
- **Fix.** Open. An intent does not help, because a gateway must accept uploads while the network is unreachable. `put` thus cannot tell this case from a plain repeat, which must be free, and the gateway cannot tell it from one without any `put`. Every record in a catalog is charged, so one of those promises would have to end. The upload had no receipt when `put` ended, so the result is still a valid order of two overlapping writes.
- **Test.** `spooled_upload_does_not_replace_a_later_put_of_the_unchanged_content`, which is expected to fail.
