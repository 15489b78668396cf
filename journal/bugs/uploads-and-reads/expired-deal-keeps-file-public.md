# An expired deal kept a withheld file public

A model tester suspected it from the code. It was reproduced with terms of 90 s.

- **Symptom.** One account withheld a file that another had stored too. After that account's term, anybody could still read it.
- **Cause.** A volume stays until its last deal ends, and holders and gateways counted every deal without an order as public.
- **Fix.** While a file has a withheld deal, holders treat its expired deals as withheld, and a client needs an unexpired public receipt.
- **Test.** `expired_deal_of_another_account_does_not_keep_a_withheld_file_public`.
- **Cost.** Any account's order now also ends public reads of a file whose deals have all expired.

## Audits, tickets and shards

The ledger did not exempt such a deal, so audits and tickets revealed single chunks, and its positions in parity shards stayed public.

- **Fix** (version 4). Any account's order withholds the file's expired deals. Holders keep the next such expiry of each volume, and
  locate the deal then. Its record names no account, so the state's layout is unchanged.
- **Tests.** `expired_deal_of_another_account_is_withheld`, `expired_deal_is_exempt_while_any_account_withholds_its_file`,
  `no_block_reveals_the_expired_deal_of_another_account`. The last also passes without the expiry timer, which no test isolates.
- **Cost.** For the fee of an order, anybody can remove the tickets of an expired file. As after an order, shards are exempt only once a
  block has the location. If all holders are down at the expiry, that waits for their return or for the repair.
