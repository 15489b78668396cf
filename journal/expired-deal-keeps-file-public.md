# An expired deal kept a withheld file public

A model tester suspected it from the code. It was reproduced with terms of 90 s.

- **Symptom.** One account withheld a file that another had stored too. After that account's term, anybody could still read it.
- **Cause.** A volume stays until its last deal ends, and holders and gateways counted every deal without an order as public.
- **Fix.** While a file has a withheld deal, holders treat its expired deals as withheld, and a client needs an unexpired public receipt.
- **Test.** `expired_deal_of_another_account_does_not_keep_a_withheld_file_public`.
- **Cost.** Any account's order now also ends public reads of a file whose deals have all expired.

## Still open

The ledger does not exempt such a deal, so audits and tickets reveal single chunks, and its positions in parity shards stay public.
Holders locate deals only after an order or an append. With expiry in the ledger's rule they would also need a timer for each deal, or they
would fail audits. That was not built. Test: `expired_deal_of_another_account_is_withheld`.
