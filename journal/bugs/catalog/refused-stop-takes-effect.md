# A refused `renew --stop` took effect with a later `put`

Found by a model tester of the command-line client.

- **Symptom.** The command failed for a low balance. After a deposit, an unrelated `put` published the rule, and the files were no longer renewed.
- **Cause.** The rule entered the outbox before anything had checked the balance.
- **Fix.** The command compares its quote with the balance first, as `put` does.
- **Limit.** If it times out, or another writer spends the balance after the check, its rule stays queued like that of a killed command.
- **Test.** `stop_rule_that_the_balance_does_not_cover_is_not_queued`.
- **Cost.** One quote and one balance query.
