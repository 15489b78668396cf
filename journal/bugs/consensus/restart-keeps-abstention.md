# A restart did not resume without a survivor's signing mark

Found by a model tester of the operator's tools.

- **Symptom.** Of four operators, one was lost and one lost its mark. After the documented restart, that survivor abstained and no block became final.
- **Cause.** An abstention ended only with a new certificate, which needed the abstaining node.
- **Fix.** It now also ends at the base of a restart that neither the mark nor the chain store records, once a quorum of the survivors reports no final block above the base.
  Ending it at every base was rejected, because a node with an empty disk crosses old bases too.
- **Test.** `survivors_without_marks_vote_in_a_new_restart_but_not_after_crossing_an_old_one`.
- **Cost.** A survivor that loses both its disk and its mark between its first vote and the restart's first final block may vote twice, unless a peer shows it the earlier vote. It then counts toward the faulty third. A heavier survivor could [finalize two chains](survivor-finalizes-twice.md).
