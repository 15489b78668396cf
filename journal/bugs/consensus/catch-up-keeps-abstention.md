# A survivor that caught up to the base of a restart kept abstaining

Found by a model tester who reviewed [the end of an abstention at a restart](restart-keeps-abstention.md).

- **Symptom.** A survivor with only its key reached the base and abstained, so no block became final until it was started again.
- **Cause.** The node refreshed its peers' weights only when `set_id` changed, and a restart keeps the id. It waited for a quorum of the old set.
- **Fix.** Applying a restart refreshes the weights.
- **Test.** `survivor_without_a_mark_votes_after_catching_up_to_the_base`.
- **Cost.** None.
