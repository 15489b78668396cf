# A second name that the account could not pay for stayed pending

A model tester of the gateway emptied an account and stored saved bytes under a new name. The gateway answered 202 and retried
the name without end, while the file's receipt answered 202 too. Saved bytes had skipped the check of the balance. The price of
the name is now checked against a current balance.

Other payments can use that balance up after the 202. The receipt route answered for a file, so it could not fail one name without
failing the others. Each name now has an id and, after a failure, a durable marker. A client that asks with that id gets 410.
One that never does would take the file's receipt for its name's success, so its name still waits for a deposit.
That client got 202 without end, and now gets 402 with the reason. Neither a receipt nor 410 would be true: the file is saved and the name is not.

Tests: `further_name_that_the_account_cannot_pay_for_is_refused`.
Cost: one read of the account for each upload of stored bytes.

That such an upload ends in neither a receipt nor 410 is open. A 410 without `name_id` would also reach the senders of the file's saved names.
A reservation of the price in the gateway would not bind the account's other gateways and commands. Neither change was written.
Expected failure: `accepted_upload_with_an_unpaid_name_ends_without_its_name_id`.

A later attempt failed the name at the network's first refusal, whether or not its `name_id` was polled. That test still got `402`. It was undone without
further work, since its only possible end is wrong too: the failure is kept under the `name_id`, so the request without one would get the saved file's receipt for a name that is lost.
The `Location` of the `202` has the `name_id`, so a client that follows it does get `410`.
