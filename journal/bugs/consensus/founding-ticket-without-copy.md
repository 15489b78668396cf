# A block could be won with the founding file and no copy

Known from the [design of the last ticket](../../decisions/last-tickets.md). A voter without a refresh job had an ordinary ticket from the genesis document, even if it stored nothing.
From protocol version 4 that needs a recorded copy of a founding volume, which is audited like any other. Without one, the ticket is due 30 s later.

Test: `founder_without_a_copy_has_only_the_fallback_ticket`. Cost: the lottery is slower by the share of such voters.

The late ticket cannot go, nor can the founding file's tickets end with its term. A deal and a repair each need a block first, so a chain without one readable, paid copy
would never get another. `no_block_is_won_while_no_paid_file_is_stored` is expected to fail.

Two rules were written and run against the ledger's tests of tickets:

| rule | result |
| --- | --- |
| The founding file has no ticket after its term. | That test passes, because no voter has a ticket and the chain has halted. |
| It has none after its term while any paid file is saved. | That test still fails. |

Both fail `chain_outlives_the_founding_file_and_then_every_client_file` and `outage_of_the_only_file_is_recorded_after_the_term_of_the_founding_file`.
In the second, three of ten operators stop, and the other seven cannot produce the block that would record it.

Two other designs were examined and not built:

- A block could take its ticket from a deal that it records itself. Its producer would choose that file after it has seen the challenge, which is the cheap
  fake work that the lottery must exclude. And if no copy is readable, a repair from parity would wait for some client's upload instead of 15 minutes.
- The ledger could renew the founding file from the producers' pool. That pool is empty exactly when no client pays, and a renewal for nothing changes only the name of the exception.

The founders' starting weight has the same cause: before the first block no client's file is recorded, so weight from such files alone would leave no voter to certify it.
