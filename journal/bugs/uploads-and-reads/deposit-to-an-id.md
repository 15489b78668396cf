# A deposit to an account id was lost, in one case of 16

The design of [transfers](../../decisions/transfers.md) left this open: the id of a key from release 0.1.0 may be a valid public key, and the
ledger knows it as an id only once its account exists. Such a deposit created an account for which nobody can sign.

No check can tell those 32 bytes from a key. Asking for the id beside the key would break every treasurer's script. From
protocol version 4 on, the first deposit with the right key takes over that account instead, with its balance and transfers.
Only the owner of the key has that id, so nobody else can claim it. It also recovers the deposits of earlier versions.

Test: `deposit_to_the_id_of_a_future_account_joins_its_first_deposit`.
