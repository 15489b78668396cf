# `reinstate` of the all-zero file id never ended

Found by a model tester of the client.

- **Cause.** That id is the scope of the account's cancellations. It has orders but none in force, so the client submitted a free repetition after each block.
- **Fix.** `issue_order` refuses the id before it sends anything.
- **Test.** `account_withholds_its_own_deals_and_the_treasury_all`.
