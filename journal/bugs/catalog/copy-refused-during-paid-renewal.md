# S3 copies got 403 for a renewal that was already paid

Found by a model tester of the gateway.

- **Symptom.** 17 of 30 overlapping copies of one source were refused, with 1.47 million credits left.
- **Cause.** The balance falls when a deal is recorded, but the new [check before a renewal](refused-copy-pays-for-renewal.md) saw only receipts. It demanded the price again.
- **Fix.** A copy that the balance does not cover waits for the running renewals, and plans again. A pending deal for its file counts as paid.
- **Test.** `concurrent_copies_share_a_renewal_and_pay_for_none_that_they_cannot_list`.
- **Cost.** One more search for deals.
