# An unchanged `put` failed on an empty balance

Found by a model tester of the client. It is a regression of confirmations.

- **Cause.** The check of the balance included the price of the confirmation.
- **Fix.** A run that changes nothing and cannot pay omits the confirmation, and warns.
- **Test.** `unchanged_put_succeeds_with_an_empty_balance`.
- **Cost.** An earlier write that is saved later can replace the paths of such a run.
