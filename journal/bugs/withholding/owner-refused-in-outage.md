# A gateway refused a withheld file to its owner in an outage

Found by a model tester of the client and gateway fixes.

- **Symptom.** With one holder up, `get` read the file, and the gateway answered `503`.
- **Cause.** Without the ledger, only the local catalog view could show who owns a file, and it lacked the upload.
- **Fix.** A client remembers the term of each verified receipt for a withheld file. Its background check of those files verifies the receipts
  of its own accounts, so the owner need not have read the file before the outage.
- **Rejected.** Leaving the decision to the holder, which would let a dishonest one serve any account of the gateway.
- **Test.** `gateway_without_the_ledger_serves_a_withheld_file_only_to_its_owner`.
- **Cost.** One more batched look-up in each background check.
