# A write after `renew --force` got the old term

Found by a model tester of the command-line client.

- **Symptom.** The path expired with the first deal, although the file was renewed.
- **Cause.** A remembered receipt named the first deal, and the entry copied its expiry.
- **Fix.** A name for stored bytes takes the latest deal that the catalog lists.
- **Test.** `path_that_is_written_after_a_forced_renewal_gets_its_term`, `path_that_is_written_with_an_old_receipt_gets_the_term_of_the_renewal`.
- **Cost.** Such a write reads a recent view first.
