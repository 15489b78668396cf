# A conditional S3 copy got 412 for an expired destination

Found by a model tester of the gateway.

- **Symptom.** `HEAD` gave `404`, and a copy with `If-None-Match: *` gave `412`.
- **Cause.** The new [check before a renewal](../catalog/refused-copy-pays-for-renewal.md) repeated the write's own logic, and omitted that an expired object is absent.
- **Fix.** Only the write's own check can refuse the copy.
- **Test.** `expired_destination_counts_as_absent`.
- **Cost.** None.
