# Three colluding holders can attest each other

Open. Found by a review of the ledger's rules. A copy counts once the other two holders attest it, so three colluders get a receipt for copies that
they never sealed. A quarter of the capacity draws all three seats in one volume of 64 (calculated). An honest standby has the file, since it records
only bytes that it has fetched, and audits or outside spot checks find the false copies later.

| attempt, each on paper | why it fails |
| --- | --- |
| A standby must attest the holders too | It takes a fourth colluder, whom 44% of those volumes have. Requiring every standby gives each a veto over receipts, and leaves one volume in 1,024. |
| The ledger audits each copy before the receipt | At the peak, eight samples of 2 KB for each copy are 16 MB/s that every node verifies, and a holder can still leave out what the samples miss. |

No check by a bounded set of operators excludes that all of them collude. Even a complete proof would show only that the copies existed once, since
the three can delete them in the next second. The file's safety then rests on standbys and parity, as it does now.

Test, expected to fail: `three_holders_get_no_receipt_for_copies_that_they_never_sealed` in `zinvault-ledger`.
