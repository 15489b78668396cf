# A repeated upload made a saved file pending again

Found by a model tester of the gateway.

- **Symptom.** While a saved file's holders were down, its bytes were sent again. The receipt route then answered `202` to everyone, also for the first upload's `name_id`.
- **Cause.** The gateway could not read the file back, so it began a new upload, which replaced the saved one in its registry.
- **Fix.** A name that has ended belongs to no pending upload. A request with its `name_id` now gets the receipt of the name's own upload, or searches the network after a restart.
- **Test.** `finished_name_keeps_its_receipt_during_a_repeated_upload`.
- **Cost.** A pointer for each of at most 65,536 cached names.

A request without `name_id` still gets `202` until the file is read back or stored anew. This is open. The sender of the repeated upload
polls with the same request, and an outage looks like the loss of all copies. The earlier receipt would tell that sender that a lost file is
saved again, which is the worse error. So that change was rejected without being written. A fix needs an id in every receipt request, which would break existing clients.

Expected failure: `request_without_name_id_keeps_its_receipt_during_a_repeated_upload`.

Since then, a gateway that has the earlier upload in memory gives its receipt to a request without a token or an `account_id`, and puts the `account_id` into the `Location` of the repeated upload. That test passes. A gateway that has not seen the earlier upload cannot tell such a request from its sender's.

That gateway's `202` now has the saved receipt as `earlier_receipt`, so nothing is hidden, and no sender takes it for its own result:
`gateway_that_has_not_seen_the_first_upload_gives_its_receipt_beside_a_repeated_one`. The status stays. It could change only if every `Location` named the account,
since the gateway writes that header before its look-up has ended. Clients that append `?wait_ms=` to it, as this project's own tests do, would break.
