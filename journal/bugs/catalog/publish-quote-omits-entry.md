# `publish --dry-run` was 72 credits low

A model tester of the command-line client saw it. The quote had the manifest's price without that of its catalog entry, and now has both.

Test: `further_name_that_the_account_cannot_pay_for_is_refused`. Cost: none.
