# Histories and receipts passed off a part as the whole

A model tester of storage and repair killed the holders of a file's first deal: `history` called the second one the earliest,
with `is_complete: true`.

The search dropped its errors once it had any deal. The search now keeps each volume that
gave no answer, and checks it against the ledger, so that one lying index cannot block receipts. `omissions` names what may be missing.

A request for the earliest receipt now gets 503 while such a volume is unreachable. Failing in every case was the first plan,
but one lost volume would then block the receipts of an empty file for all accounts, and those of a lost file that was stored
again. So an account's deal with sequence 0 needs no other volume, and a volume that the ledger shows as lost is left out.

Test: `unreachable_volume_allows_no_claim_of_earliest_or_all`.
