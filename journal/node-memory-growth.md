# One node's memory kept growing (open)

Found by a load test on 1,000 nodes.

- **Symptom.** The largest node had 599 MiB, against a mean of 172, and was still growing.
- **Cause.** Unknown. No later run has checked it.
- **Fix.** None attempted.
- **Test.** No deterministic one.
