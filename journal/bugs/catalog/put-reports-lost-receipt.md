# `put` reported the receipt of a lost deal

Found by a model tester of the [fix for first receipts](put-omits-first-receipt.md), which had caused it.

- **Symptom.** With a new `--receipt-dir`, `put` of a renewed file reported the first receipt even if all copies of that deal were lost.
- **Cause.** It chose that receipt by its remaining term alone.
- **Fix.** It reads the deal back first, and otherwise reports the latest receipt. Both are saved.
- **Test.** `put_reports_the_renewal_of_a_file_whose_first_deal_is_lost`, which was added after the fix.
- **Cost.** One more download of such a file.
