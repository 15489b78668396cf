# Three colluding holders can attest each other

Open. Found by a review of the ledger's rules. A copy counts once the other two holders attest it, so three colluders get a receipt for copies that
they never sealed. A quarter of the capacity draws all three seats in one volume of 64 (calculated). An honest standby has the file, since it records
only bytes that it has fetched, and its spot checks find the false copies later.

| attempt, each on paper | why it fails |
| --- | --- |
| A standby must attest the holders too | It takes a fourth colluder, whom 44% of those volumes have. Requiring every standby gives each a veto over receipts, and leaves one volume in 1,024. |
| The ledger audits each copy before the receipt | At the peak, eight samples of 2 KB for each copy are 16 MB/s that every node verifies, and a holder can still leave out what the samples miss. |

No check by a bounded set of operators excludes that all of them collude. Even a complete proof would show only that the copies existed once, since
the three can delete them in the next second. The file's safety then rests on standbys and parity, as it does now.

Test, expected to fail: `three_holders_get_no_receipt_for_copies_that_they_never_sealed` in `zinvault-ledger`.

## Checks by standbys

A second review found that only a scheduled audit, about once a day, could expose the three. An outsider's failed spot check requests a heartbeat,
but its streak is forgotten before it leads to a demand. A standby now checks the three holders every minute, as a co-holder does, and demands audits.
Holders that fail those are replaced, first by the standbys. The receipt's path is unchanged, so the receipt still names false copies.

Test: `standby_demands_audits_of_three_holders_that_excuse_each_other` in `zinvault-holder`, in which all three have a demand within 35 time units.
Cost: three checks a minute for each standby copy, or 4% more spot checks at the peak (calculated).

A volume without standbys still waits for its scheduled audit. `outsider_demands_audits_of_three_holders_that_excuse_each_other` is expected to fail.
