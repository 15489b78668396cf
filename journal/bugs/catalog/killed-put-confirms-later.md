# A killed `put` of unchanged files confirmed its paths later

Found by a model tester of the confirmations, which had caused it.

- **Symptom.** A killed `put`'s confirmation, published by a later commit, discarded a spooled upload that had begun after the kill.
- **Cause.** The confirmation waited in the outbox, and got the time of the commit that published it.
- **Fix.** As for a [long `put`](confirmation-reverts-later-write.md), it records the time and the block of the run's start, and overrides only writes that began by then.
- **Test.** `adopted_confirmation_discards_no_upload_that_began_after_the_kill`.
- **Cost.** None beyond that fix.
