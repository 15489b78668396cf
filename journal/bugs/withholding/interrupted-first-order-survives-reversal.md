# An interrupted first order survived its reversal

Found by a model tester of the client and gateway fixes.

- **Symptom.** `reinstate` or `parameters withdraw` exited 1 with nothing to undo, and the interrupted opposite command then applied.
- **Cause.** Both refused from the final state, before they consumed the pending record's sequence or nonce.
- **Fix.** `parameters withdraw` consumes the nonce first. For orders, protocol version 4 takes the sequence of all of an account's first orders from one counter, which `reinstate` advances. The treasury may reinstate with sequence 0. Earlier versions wait three blocks.
- **Rejected.** Waiting alone misses a record that stays in a pool. A free reinstatement for each file would grow the state without bound. The account's nonce as the sequence would let a busy gateway starve `withhold`.
- **Also fixed.** A repeated `reinstate` counted as the end of a withholding, so holders refused the public file until it was final.
- **Tests.** `reversals_supersede_a_killed_first_order_and_a_killed_approval`, `reinstatement_invalidates_a_pending_first_order`.
  The second fails if either the shared counter or the free first reinstatement is removed.
- **Cost.** Both refusals take one free record and its finality. One more state entry for each account that does this.
