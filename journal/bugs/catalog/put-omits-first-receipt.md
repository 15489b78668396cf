# `put` of a renewed file saved only the renewal's receipt

A lead from a model tester of the client, reproduced by the test below.

- **Symptom.** With a new `--receipt-dir`, `put` left no proof of the filing date.
- **Cause.** An upload returns the receipt of the latest deal, and `put` assumed that the directory had the first.
- **Fix.** `put` fetches and saves the first receipt if the directory lacks it. If that request fails, it warns, and the next run repeats it.
- **Test.** `put_of_a_renewed_file_saves_its_first_receipt_in_a_new_directory`.
- **Cost.** One more look-up for each such file.
- **Regression.** [`put` reported a lost receipt](put-reports-lost-receipt.md).
