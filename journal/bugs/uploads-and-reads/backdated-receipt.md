# Two holders backdate a receipt, and a stall costs a deal its date

A review of the documented promises found both. After a stall a producer can date a block at the stall's start. Only the median of the
holders' clocks stood against that, so two holders could put a new file into such a block. To keep that date from passing to other
holders, no released deal kept its date across a stall, not even an honest one.

Using the latest clock was rejected on paper: one clock that is ahead would stop all its volumes, and in a small network all uploads.

In protocol version 4 a clock beyond the tolerance *disputes* the block's time. Such deals are saved only k + 1 blocks after their last seal
record, so that an honest producer has dated a block. Counting from the deal's block would not do, since those blocks can be made in
private. If the timestamps jump to the disputing clock, the deals are released. Only a disputed deal loses its date, beyond 30 s or 14 block intervals.

Tests: `one_honest_holder_prevents_a_backdated_receipt`, `one_clock_that_is_ahead_only_delays_the_receipt` and
`deal_that_is_released_across_a_stall_keeps_its_first_time` in `zinvault-ledger`.

Cost: a field in each volume. A holder whose clock is over 15 s ahead delays its volumes' receipts by k blocks, and gets a file released that takes
longer than that lead and than 30 s. Three dishonest holders can now pass their false date on through a release.

## Still open

A producer and all three holders can backdate a receipt to a stall's start. Their block is the same as that of four honest operators who were cut off
just after a real upload. No rule can refuse the one and keep the date of the other. `three_holders_cannot_backdate_a_receipt` is expected to fail.

`deal_that_is_released_across_a_stall_keeps_its_first_time` builds the same block and requires the opposite result. Clocks in the votes would not separate the two, because
the last blocks before a stall have no quorum's votes. Dating every such deal after the stall would close the gap, but each outage near a filing deadline would then make timely filings late.

That rule was then written: `record_time_dispute` marked every deal as disputed. `three_holders_cannot_backdate_a_receipt` passed, and so did the simulator's
`backdated_chains_after_a_stall_violate_no_promise`. These tests defeated it:

| test | result |
| --- | --- |
| `deal_that_is_released_across_a_stall_keeps_its_first_time` | An honest filing was dated 597 s late. |
| `jump_in_time_releases_nothing` | A stall released a deal whose three holders were healthy. |
| `only_the_side_with_a_quorum_finalizes`, in the simulator | The side with the quorum issued no receipt in five minutes. The cause was not examined. |

Six more of the ledger's tests of attestations and releases failed, and were not examined either. The rule replaces a wrong date that needs four colluders and a stall with one that needs only the stall, so it was not kept.
