# One unreachable entry made `renew` pay without listing

Found by a model tester of the command-line client.

- **Symptom.** Every renewed file was reported as failed, and kept its old expiry in the catalog.
- **Cause.** The listing required the whole log, after the payment.
- **Fix.** A renewal lists what it can read. The rest stays due, and the command exits non-zero.
- **Test.** `renewal_is_listed_while_another_entry_is_unreachable`.
- **Cost.** None.
