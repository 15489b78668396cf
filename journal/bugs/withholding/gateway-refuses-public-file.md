# A gateway refused a public file that it had once seen with an order

Found by a model tester of the gateway.

- **Symptom.** With one holder up, a reinstated file and a file that a second account had stored got `503`.
- **Cause.** The [remembered status](gateway-forgets-order.md) said only that some deal was withheld, and only a read refreshed it.
- **Fix.** A client also remembers an account whose deal was public, until it sees an order for that deal. It checks remembered files again in the background.
- **Test.** `gateway_without_the_ledger_refuses_only_files_that_were_last_withheld`.
- **Cost.** Up to 32 checks in each time unit. A file that is reinstated after its last check still gets `503` during an outage.
