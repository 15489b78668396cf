# Histories and receipts passed off a part as the whole

A model tester of storage and repair killed the holders of a file's first deal: `history` called the second one the earliest,
with `is_complete: true`. A model tester of the command-line client saw the same flag after a renewed file's first term ended.

The search dropped its errors once it had any deal, and the history read one volume. The search now keeps each volume that
gave no answer, and checks it against the ledger, so that one lying index cannot block receipts. The history merges the
volumes of all renewals, and `omissions` names what may be missing. The events of an expired volume are still gone.

A request for the earliest receipt now gets 503 while such a volume is unreachable. Failing in every case was the first plan,
but one lost volume would then block the receipts of an empty file for all accounts, and those of a lost file that was stored
again. So an account's deal with sequence 0 needs no other volume, and a volume that the ledger shows as lost is left out.

Tests: `unreachable_volume_allows_no_claim_of_earliest_or_all`, `history_names_each_term_whose_volume_is_gone`.
