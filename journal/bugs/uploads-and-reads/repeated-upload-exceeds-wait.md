# A repeated upload exceeded `wait_ms` in an outage

Found by a model tester of the gateway.

- **Symptom.** With all nodes paused, `wait_ms=0` got its `202` after 18.8 s.
- **Cause.** `probe_copies` read the earlier copy back without a timeout, before the wait began.
- **Fix.** The read-back counts toward `wait_ms`, and gets at least 2 s. After that the bytes are spooled, and their upload reads the copy before it pays.
- **Test.** `repeated_upload_does_not_wait_for_frozen_nodes`.
- **Cost.** The receipt of a large file gets `202` during that second read.
