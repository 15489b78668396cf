# A repeated upload exceeds `wait_ms` in an outage (open)

Found by a model tester of the gateway, once.

- **Symptom.** With all nodes paused, `wait_ms=0` got its `202` after 18.8 s.
- **Cause.** By the code, `probe_copies` runs before the wait begins.
- **Fix.** None attempted.
- **Test.** No deterministic one.
