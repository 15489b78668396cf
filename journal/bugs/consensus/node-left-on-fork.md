# Over a third of the weight can leave a node on a fork (open)

Found by a model reader of the security documents.

- **Symptom.** An honest node can stay on a fork that the others have left.
- **Cause.** Finality assumes that under a third of the weight is dishonest, and a long partition can lift a smaller coalition above that.
- **Fix.** None can exist. Finality continues with just under a third of the weight offline, so two quorums may share only a third. If that third signs both sides of a partition,
  each side sees what it would see if the other had died. [Weight must also leave silent operators](../../decisions/founder-weight.md#why-it-cannot-be-removed), so a longer delay only needs a longer partition.
- **Test.** `coalition_of_two_in_seven_stays_under_a_third_while_two_others_are_partitioned` is expected to fail.
