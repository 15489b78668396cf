# The first seconds of an overload release deals

The [fix for overloads](overload-repeats-work.md) left this open: admission learns a sealer's real rate only once it is late. A slow sealer
divides its rate among all its volumes, so each fell below `min_sealing_rate`, and was released when it was nearly or wholly sealed.

Ten simulated operators got a burst of ten seconds. The cells are the shares of released deals, for one seed.

| rule | 1/16 of the declared rate, 20,000 files of 280 KB a minute | 1/32, 12,000 | 1/8, 600 of 8 MB |
| --- | --- | --- | --- |
| As before | 23% | 44% | 15% |
| The rate is divided by the busiest sealer's volumes. Their shares are uneven, and attestations lag | 2% | 28% | 7% |
| No release while most sealers are late. Deals were released at the moment when the overload ended | 10% | 6% | 4% |
| While most sealers are late, any progress restarts the timeout (chosen, in protocol version 4) | 0 | 0 | 0 |

Tests: `burst_on_slow_sealers_releases_nothing` in `zinvault-sim`, and `slow_progress_postpones_a_release_only_if_most_sealers_are_late` in `zinvault-ledger`.

Cost: three of a volume's five sealers, or one during a real overload, can hold a deal for 75 s instead of 15 s. That limit is needed against
saboteurs, so a burst that took longer to seal was still released.

The limit is now 15 minutes while voters with over a third of the weight are late too. Saboteurs cannot cause that alone, and if fewer are late,
a release moves the deal to idle operators. Some limit stays, since one saboteur can hold a deal for as long as a real overload lasts.
Test: `deal_of_overloaded_holders_is_not_released`.

The first test still released deals in some seeds, three of five in version 5. In the four releases that were traced, one sealer of the volume held it back.
From version 5, late voters with over a third of the weight therefore suffice, whichever of the volume's sealers are late. None of the five seeds then released a deal.
