# Over a third of the weight can leave a node on a fork (open)

Found by a model reader of the security documents.

- **Symptom.** An honest node can stay on a fork that the others have left.
- **Cause.** Finality assumes that under a third of the weight is dishonest, and a long partition can lift a smaller coalition above that.
- **Fix.** None attempted.
- **Test.** No deterministic one.
