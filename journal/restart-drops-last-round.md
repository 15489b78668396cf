# A restart can drop the lost operators' last final blocks (open)

Suspected by a model tester of consensus, and reproduced in an engine test.

- **Symptom.** The survivors' base is below a block that the lost operators finalized, so receipts from those blocks are not on the chain.
- **Cause.** The lost operators received the survivors' precommits, but their own were not delivered. They alone had the certificate, and finalized after the conflict wait.
- **Options, not built.** Finalizing only with a quorum's locks would not bind clients, which accept a certificate. Using the survivors' highest precommit as the base needs a way to finalize blocks that no survivor has a certificate for.
- **Test.** `block_that_only_the_lost_operators_certified_stays_on_the_chain` is expected to fail.
