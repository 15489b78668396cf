# A large file made a holder's ticket invalid

Seen once in the log of a load test with 100 operators: "the node's ticket makes no valid block", because the ticket's file had no paid deal on record.

- **Symptom.** The holder made no candidate at that height, so another ticket won. No invalid block was sent, and no deal or payment was affected.
- **Cause.** Tickets come from the deals of the tip's parent, so `get_upload_target` leaves out the tip's deals. It left out only the last append. A file above 4 MiB starts an append of its own, so a block can have several in one volume. The holder then proved its ticket against a longer prefix than the ledger expects.
- **How it was found.** By reading every way to that error. The log was no longer available, so this is a sufficient cause and not a proven one. One file in 200 of that load is so large, and slow blocks hold more deals.
- **Fix.** The target ends before all appends of the tip. No rule of the ledger reads it.
- **Test.** `upload_target_is_the_prefix_of_the_tickets_although_a_large_file_splits_the_deals_of_the_tip`.
