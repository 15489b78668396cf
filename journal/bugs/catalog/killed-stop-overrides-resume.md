# A killed renewal rule overrode a later one

Found by a model tester of the command-line client.

- **Symptom.** Files were not renewed after `renew --resume`.
- **Cause.** Rules are ordered across keys, but only equal keys were compared.
- **Fix.** An adopted rule precedes every rule that its writer had not seen, and has a commit of its own.
- **Test.** `killed_rule_follows_earlier_rules_and_precedes_later_ones`.
- **Cost.** At most one more commit.
