# Deposits and withdrawals

## Problem

`withdraw` paid again when it was repeated. `deposit sign` took an account id or a rotated key for a first key. The treasury
could not list withdrawals. `withdraw` also reported success whenever its nonce was used, even by another process of the account.

## Where the list lives

Blocks are pruned after 12 hours, and no operator's word is enough for "that was all". Only the last design was built.

| design | why not |
| --- | --- |
| Scan blocks | Pruned, and a million blocks in 12 days. |
| A hash chain in the state, with entries in a log that nodes copy from each other | A third sync protocol, and the ledger could not refuse a repeated reference. |
| The last N of each account in the state | The treasury's list gets gaps that it cannot tell from omissions. |
| All of them in a Merkle map by index, each linked to its account's previous one | Chosen: snapshots carry it, and one proof serves the treasury and statements. |

9,000 accounts with one transfer a month add about 12 MB a year (calculated). A withdrawal is free, so it needed a bound.
A fee would have changed what "withdraw the whole balance" means. A budget of 100, refilled by four a day, limits a hostile
account to 0.5 MB a year (calculated).

## Ids that pass as keys

The old check accepted any curve point, which half of all hashes are. Requiring prime order leaves one in 16, and
`key generate` now draws again until neither of the key's ids passes. For older keys the ledger refuses the id of an existing
account or operator, a node key, and an account's current or four previous keys. What remains is the id of an older key whose
account has had no deposit, in one case of 16.

Refusing a repeated deposit reference looked like the same rule, but the fault runner deposits under one reference again
and again, as a standing order would. The sequence number already makes a deposit happen once.

## Commands

Each command now asks whether the final state shows its effect, before it signs and after its nonce is used. That makes
it repeatable and safe against a gateway that uses nonces. A refusal by nodes counts only after 2k final blocks, so the
common causes (balance, key, owner) are checked first against proven state.
