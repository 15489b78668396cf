# An interrupted `reinstate` overrode the next `withhold`

Found by a model tester of the operator's tools.

- **Symptom.** `withhold` exited 0, and seconds later the file was public. `key rotate` showed the same fault. `operator update`, `rotate-keys` and parameter votes had the same shortcut in the code.
- **Cause.** A command sent nothing if the final state matched, although the opposite record was in a pool or in a block that was not final.
- **Fix.** In protocol version 4 it consumes that record's sequence or nonce, with a repeated order or `ConsumeNonce`, and acts again if it loses the race. Waiting for a few blocks does not cover a record that stays in a pool. It is the fallback for earlier versions, and for a repeated `treasury submit`, which cannot sign.
- **Tests.** `killed_commands_do_not_override_later_ones_that_match_the_final_state`, `repeated_order_only_invalidates_pending_orders`.
- **Cost.** A repeated command adds one free record, and waits for its finality.
