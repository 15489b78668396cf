# Another account's copy counted for a lost deal

Found by a model tester of storage and repair.

- **Symptom.** The owner of a lost deal sent the file again and got the old receipt. Its reads failed once the other account withheld its own deal.
- **Cause.** The read-back accepted segments from any volume.
- **Fix.** An operator of the deal's own volume must supply the last segment, unless parity covers that volume.
- **Test.** `copy_of_another_account_does_not_count_for_a_lost_deal`.
- **Cost.** One batched look-up for each reused deal.
