# `renew FILE_ID --within` skipped a withheld file

Found by a model tester of the command-line client.

- **Symptom.** The command printed nothing and exited 0, so the file would expire. Without `--within` it renewed the file.
- **Cause.** `RenewalOptions::end_ms` also stood for "the user has named the files", but the command accepts both ids and a window.
- **Fix.** The option `renews_withheld_files` is separate.
- **Test.** `account_withholds_its_own_deals_and_the_treasury_all`.
- **Cost.** A program that builds `RenewalOptions` must set the new field.
