# False progress records defer a decoding (open)

Found by reading the rule by which redundant repairs yield.

- **Symptom.** A saboteur can defer a volume's decoding by about seven minutes (not simulated).
- **Cause.** A repair yields to another replacement's unproven progress.
- **Fix.** None attempted.
- **Test.** No deterministic one.
