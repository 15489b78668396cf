# An unreachable catalog moved a filing date

Found by a model tester of the command-line client.

- **Symptom.** In a file's second term, with the holders of the catalog's head down, `export-receipt` gave the renewal's receipt and exited 0.
- **Cause.** An unreadable first receipt counted as absent.
- **Fix.** The search fails, and a history names the omission. A renewal continues, since the earliest of several listed first receipts wins.
- **Test.** `renewal_is_not_the_earliest_receipt_while_no_operator_supplies_the_catalog`.
- **Cost.** During such an outage, only the latest receipt of a renewed file can be fetched.
- **Left open.** A gateway still falls back to the receipt of its own upload. An error there would deny a receipt to the uploader of a file that was stored anew, whose old volume never answers.
