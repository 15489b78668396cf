# A third standby

If 60 of 600 operators are destroyed at the peak, some file was lost with a calculated chance of 1.4%. Of that, 1.3 points come from the
volumes that only two standbys cover. A trial build used three.

| | two standbys | three |
| --- | --- | --- |
| Chance of a loss (calculated: the sixth copy is also destroyed 55 times in 595) | 1.4% | 0.2% |
| Bytes sealed, sent and stored for each byte until parity covers it | 5 | 6 |
| Receipt p99 of eight simulated operators under overload, one seed | 73 s | 70 s |
| Four simulated mass-failure tests | pass | pass |

A third standby for every volume breaks the bound of five stored bytes for each byte in a young archive, and `standby_count` is fixed at genesis.
Protocol version 4 instead decides for each new volume. It gets a third standby if the archive stays under 3.6 with three for every volume that
lacks parity. At full size that allows about 3,400 such volumes, and the peak has about 1,500 (calculated).

Cost: a fifth more sealing and traffic for those uploads, a receipt that waits for three standbys, and a storage factor of 3.48 instead of 3.44 at the
peak (calculated). The latency of 1,000 nodes was not measured again.

The remaining 0.2% cannot be zero. Within 3.6 bytes for each byte, only a code that spreads each volume over more than 60 operators outlasts every
60, and its repairs would read that many volumes. A third standby also does nothing for the loss of 120 operators, which defeats parity.

Tests: `new_volumes_get_a_third_standby_for_as_long_as_storage_stays_under_3_6_times` in `zinvault-ledger`, and, expected to fail,
`no_loss_of_a_fifth_of_the_operators_loses_a_file` in `zinvault-sim`.
