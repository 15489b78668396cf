# A dead writer's entry replaced a later write

A model review of the catalog found that the log has the order of saving. A large file whose writer had died could be saved
after another machine's later write, and win. Readers now order a path's unconditional entries by the block of their deal, and
likewise against commits. Only entries with a start time take part, which earlier releases did not write, so existing logs
read as before. An earlier release ignores that time, and keeps the order of the log.

Tests: `entry_that_is_saved_late_replaces_no_change_of_a_later_block`, `entry_of_an_earlier_release_keeps_the_order_of_the_log`.
Cost: a commit that is made while the account has an unsaved entry stores about 60 bytes and the path for each write.
