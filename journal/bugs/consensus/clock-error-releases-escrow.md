# A clock error releases whole escrows

Suspected from the code by a model tester, and confirmed by the test below.

- **Symptom.** After one block with a timestamp beyond a volume's term, the next scheduled audit paid each holder its whole escrow.
- **Cause.** Escrows accrued by the raw timestamp, although removal did not follow it.
- **Fix.** They accrue by the expiry time, which equals the timestamp before version 4. Unbonding and the notice of parameter votes already run in ledger time.
- **Test.** `false_timestamp_releases_no_escrow_early`.
- **Cost.** Pay for the time of a stall arrives later.
