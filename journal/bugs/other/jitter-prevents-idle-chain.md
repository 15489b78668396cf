# Links with jitter kept an idle chain at full pace

`lone_upload_on_an_idle_network_gets_a_receipt_and_blocks_slow_again` failed now and then on a busy machine, and in 32 of 32
concurrent runs on 32 cores. The first guess, a late founding copy, was wrong: the blocks listed no record, yet each had batches.

A shortage of CPU makes ping times vary, so voters kept reporting new link delays, and any applicable batch ended the idle delay.
A report now waits for the next block. No ledger rule changes. The cost is that an idle chain's pace follows the links up to 30 s later.

Test: `link_delay_report_waits_for_the_next_idle_block`.
