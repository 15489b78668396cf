# A `409` claimed that a name had other content

A lead from a model tester of the client, reproduced by the test below.

- **Symptom.** An upload with a correct `replaces` overlapped a `put` that changed nothing, and was told that another upload had given the name other content.
- **Cause.** A failed guard shared its message with a failed condition. A confirmation also fails a guard, as does a write of equal content.
- **Fix.** A failed guard and a pending write are reported as a concurrent write. The upload still fails, because readers cannot tell its entry from that of a killed gateway, which must not replace the later `put`.
- **Test.** `upload_that_an_unchanged_put_supersedes_reports_a_concurrent_write`.
