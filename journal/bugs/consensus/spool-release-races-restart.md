# A gateway's restart within one process failed now and then

Found by `latest_selects_the_receipt_of_a_renewal`, once, on a busy machine.

- **Symptom.** `cannot use data directory: No such file or directory`.
- **Cause, read from the code.** The stopped gateway's release thread deleted a finished spool file after the new one had listed it.
- **Fix.** A listed file that no longer exists is skipped.
- **Test.** No deterministic one; that test restarts a gateway twice.
- **Cost.** None.
