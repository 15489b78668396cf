# Some copies, checks and repairs are not on the ledger (open)

Found by a model's comparison of the promises with the manual. The ledger should record each copy, audit and repair. Four kinds leave no
record, so a file's history lacks them.

| not recorded | what a fix would take |
| --- | --- |
| Interim copies | They are made only while no block becomes final, so nothing can record them then. Recording them afterwards needs a new record and audits for copies that are about to be deleted. One whose operator becomes a replacement is recorded already. |
| Spot checks | 600 operators make up to 12,000 a second. Their proofs would be about 50 MB/s for every node to verify (calculated), and a signed count without proofs shows nothing. A failed check does lead to a recorded heartbeat request or demand. |
| Clients' audits | `audit` would have to send a demand, which needs a key and a deposit, and shares a budget of 100 in 200 s with all accounts. |
| Healing | The replica root does not change, so nobody can verify that it happened. A new record would be the holder's own word, which it can omit. |

No rule can make the record complete. A spot check or a client's audit is a read whose bytes the reader verifies, and healing is a write to an operator's
own disk, so the ledger cannot notice an omission. Forbidding the four instead would lose files in a stall and find damage later. Every copy that a receipt, a
payment or a weight rests on is recorded, and so is every audit or report that costs an operator anything.

Nothing was built. These tests are expected to fail: `passed_spot_checks_are_recorded` in `zinvault-holder`, and the three cluster tests in `unrecorded`,
of which one is a long run.
