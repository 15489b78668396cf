# A body that could never fit the spool got a retryable error

Found by a model tester of the gateway.

- **Symptom.** A body above `max_spool_bytes` got `429` or `SlowDown` from an idle gateway, so clients retried in vain.
- **Cause.** The quota did not distinguish a full spool from one that is too small. A multipart upload had the same defect from half of the limit on (read from the code), because its parts and their assembled copy are in the spool together.
- **Fix.** These sizes get `413` or `EntityTooLarge`, with the limit's name. A multipart upload gets it at the first part that passes the limit, or at its completion if the parts were concurrent. `/v1/prices` reports the lower of the two limits, so the web page objects before it sends.
- **Tests.** `body_above_max_spool_bytes_gets_a_permanent_error`, `check_object_that_never_fits_the_spool_gets_a_permanent_error`. The OpenAPI test had used this defect for its `429`, and now occupies the spool with a pending upload.
- **Cost.** None.
