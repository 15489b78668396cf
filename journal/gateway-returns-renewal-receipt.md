# A gateway can return its own renewal's receipt (open)

Found by reading the gateway's search for the earliest receipt.

- **Symptom.** The answer has the renewal's date instead of the first one.
- **Cause.** The gateway uses its own upload's receipt if it finds no earlier one within two time units.
- **Fix.** None attempted.
- **Test.** No deterministic one.
