# An interrupted first order survives its reversal (open)

Found by a model tester of the client and gateway fixes.

- **Symptom.** `reinstate` or `parameters withdraw` exits 1 with nothing to undo, and the interrupted opposite command then applies.
- **Cause, read from the code.** Both refuse from the final state, before they consume the pending record's sequence or nonce.
- **Possible fix, not built.** Wait for pending records before refusing.
- **Test.** None.
