# Another account's order failed the audit of intact copies

A model tester of withholding stored one file under two accounts, and the later one withheld it. The first one's `audit` reported
three failed copies.

The audit took the latest deal of any account, and counted the holders' refusals as failures. It now takes the latest deal that
its reader may read, or reports the order.

Test: `audit_selects_a_deal_that_its_reader_may_read`.
