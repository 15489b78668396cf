# A clock error removes volumes

A model tester of consensus suspected it from the code. A volume was removed once a block's timestamp had passed its term and
half of the term had passed in ledger time. Clocks that are years ahead thus removed every volume in the second half of its term.

In protocol version 4, removal follows a time that advances at most twice as fast as ledger time. Clocks that are wrong for a
day remove only what had at most two days left.

Test: `false_timestamps_remove_no_volume_that_is_past_half_of_its_term` in `zinvault-ledger`, which shows the fault in version 3.

Cost: a field in the state. After a stall, expired volumes stay for at most as long as the stall took.
