# Two lying holders could hide an account's deal

Found by a model's review of the client's trust assumptions.

- **Symptom.** While a volume's other copies were unreachable, two holders that denied an account's deal made it get `not_found`, and pay again.
- **Cause.** The index names no accounts, so the client believed two holders that the listed deal was another account's.
- **Fix** (version 4). Unless every holder has answered, a third of the weight lists the file's deal indices (`/rpc/v1/deal-indices`), and a
  holder proves each of those deals against the ledger (`/rpc/v1/deal-proofs`). Otherwise the volume counts as unreachable.
- **Rejected.** Waiting for every holder blocks each upload of another account's bytes while one is down. A proof of one foreign deal does
  not suffice, since the liars can store the same bytes in that volume.
- **Tests.** `two_holders_do_not_hide_the_deal_of_an_account`, `two_holders_prove_only_a_true_absence`, `absence_of_a_deal_is_proven_while_a_holder_is_down`.
- **Cost.** Four more round trips, one of them to a quorum, for a batch of such look-ups while a holder is down or slow.
- **Unchanged.** An upload still stores a file anew once its volume has been unreachable for long, since a client cannot tell that from a loss.
