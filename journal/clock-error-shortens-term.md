# A clock error deletes files early (open)

Found by a model tester of the consensus fixes.

- **Symptom.** Nodes started a day ahead, finalized one block and were corrected. A file with a term of 120 s was gone 38 s early.
- **Cause, read from the code.** Timestamps [stay ahead](clock-excursion-halts-chain.md) after the correction, and the expiry time follows them at twice the ledger time, which is 1.5 times the true time.
- **Possible fix, not built.** A factor of at most 4/3.
- **Test.** None.
