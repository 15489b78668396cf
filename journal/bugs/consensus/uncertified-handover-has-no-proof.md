# A restart from an uncertified handover block locked out clients

Found by a model tester who reviewed [the uncertified base](restart-drops-last-round.md), which introduced it.

- **Symptom.** Two of six operators restarted and finalized blocks, but clients failed with "no finality proof of voter set 1", even with `restart_set_hashes`.
- **Cause.** The chain store kept only the proofs of handover blocks, and this one had no certificate. Bisections and the backfill need a proof of every set.
  The engine tests missed it because their store in memory keeps each set's last proof.
- **Fix.** The store keeps the set's last proof instead. The backfill accepts such a proof only if the handover lies between it and a configured uncertified base.
  Answering with the next set's proof was rejected, because the bisection of existing clients could then repeat one request.
- **Tests.** `set_without_a_certified_handover_keeps_the_proof_of_its_last_certified_block` and `proof_of_a_set_with_an_uncertified_handover_is_served_and_backfilled`.
- **Cost.** One more sync at such a restart.

## Still open: a set without any certificate

Two successive uncertified bases can span a whole voter set, because each covers up to six blocks and an idle set has eight. An engine test reproduces that:
`every_voter_set_has_a_proof_after_two_uncertified_bases` is expected to fail. No block or receipt is lost. By the code, a bisection that selects that set fails, and so does the backfill of its proof.
A client bisects only if the latest signers hold a third or less of the weight that it trusts.

Nobody has signed such a proof, so no store can keep one. The three bisections, in the client, the engine and the node's trust path, and the backfill would each have to skip the set. That was not attempted.
