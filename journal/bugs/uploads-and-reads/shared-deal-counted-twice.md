# A token's budget counted a file of concurrent bundles twice

- **Symptom.** Two pending bundles had the same exhibit. The account paid once, and the budget counted it twice.
- **Cause.** A bundle counts every deal of its files that is recorded after its start, and cannot tell who has sent it. Only a repetition of the whole bundle was exempt.
- **Fix.** The gateway remembers the last 65,536 deals that a request has counted, and only the first request counts one. That replaces the exemption.
- **Test.** `budget_counts_a_file_of_concurrent_bundles_once`.
- **Limit.** That memory ends with the process, so a restart between the two receipts still counts the file twice. Making it durable needs a new record in the budget log, for an error that only refuses too early.
