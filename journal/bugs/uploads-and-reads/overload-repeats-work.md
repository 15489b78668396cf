# An overload repeats its own work

A load test found it: with operators slower than they declared, 0.9 GB of uploads left 11.8 GB of replicas and 5.7 GB of staged files, and nothing was refused.

| cause | fix |
| --- | --- |
| A holder admitted by its declared rate until one task took 6 s, and knew nothing of the four other sealers. Late deals were released, sent again and sealed five more times | The entry holder reads each sealer's backlog and progress from the ledger. A late sealer was busy, so its progress is its capacity |
| A standby that was 2.5 s late was replaced, and its replacement sealed the whole volume | In protocol version 4 it has 30 s to catch up, twice in a volume |
| Bulk uploads had a tenth of a busy sealer, fell below `min_sealing_rate` and were released | They have their own queue, which inherits the turns of small uploads |

Ten simulated operators that declare eight times their rate get 12,000 files a minute for 40 s. Without the limits on sealers, 70% of the
deals are released and the last receipt takes 326 s. With them, none is released and it takes 223 s. The load test on real processes was not repeated.

Tests: `operators_that_declare_eight_times_their_sealing_rate_release_nothing` in `zinvault-sim`, `late_sealers_refuse_a_heavy_account_before_a_light_one`
in `zinvault-holder`, `late_standby_is_replaced_if_it_does_not_catch_up_or_is_late_a_third_time` in `zinvault-ledger`. The test of the holder's own rate estimate went with that estimate.

Cost: sealers can idle while uploads are refused. Receipts rest on one standby for up to 30 s longer. Repair has 4 of 13 turns instead of 4 of 10 when every queue is busy.
