# A repeated `treasury submit` cannot cancel a later signed order (open)

Left by the [fix for interrupted commands](killed-reinstate-overrides-withhold.md).

- **Symptom.** Order 0 is final, the submission of order 1 is interrupted, and the files of order 0 are submitted again. If order 1 stays out of three further blocks, that command succeeds, and order 1 can still apply. If it is included, the command fails.
- **Why the ledger cannot cancel it.** The command has no key, and its bytes are public since their block. If they invalidated order 1, anyone could keep the treasury from ever reversing an order.
- **Rejected.** The signature files could carry an unpublished second signature that consumes the next sequence. But signatures are deterministic, so order 1 has the same bytes whether it was signed before or after the repetition. Every harmless retry of `submit` would void the reinstatement that the treasurers sign offline later, with its default sequence.
- **Failed attempt.** The ledger took one replay of the treasury's last order as a repetition with the next sequence. The test then passed, and a limit of one replay leaves the treasury a way to reverse the order. But a plain retry voided the reinstatement with the default sequence, a second repetition again cancelled nothing, and `reinstatement_invalidates_a_pending_first_order` failed because a public record could be replayed. It was undone.
- **Partial fix.** The command no longer reports a success that it knows to be unsafe. It marks each order in `data_dir` before it sends it, and a repetition fails while the opposite order with the next sequence is marked. The error has the command that cancels that order. Every repetition also has `already_applied`, and says that it cancels nothing. Test: `repeated_order_fails_while_its_unfinished_reversal_has_the_next_sequence`.
- **Also rejected.** Failing every repetition would cover other machines too, but an interrupted `submit` could then not be retried.
- **What works.** The treasurers sign the order in force again with the next sequence.
- **Test.** `repeated_treasury_order_invalidates_its_pending_successor` is expected to fail.
