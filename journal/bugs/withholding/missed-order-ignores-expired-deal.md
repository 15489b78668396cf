# A lagging holder served a withheld file from an expired deal

Found by a model tester of the withholding fixes.

- **Symptom.** A holder that rebuilt its chain, or whose ledger had stalled, served a withheld file from another account's expired deal.
- **Cause.** The [rule for expired deals](../uploads-and-reads/expired-deal-keeps-file-public.md) took both the time and the orders from the holder's tip.
- **Fix.** It also uses the clock, and the orders of any account that peers report.
- **Test.** `expired_deal_of_another_account_does_not_keep_a_withheld_file_public`.
- **Cost.** A holder whose clock is ahead refuses such a deal early.
