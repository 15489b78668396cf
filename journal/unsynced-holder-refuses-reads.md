# A holder that was catching up refused every read

A review of the promise on reads found two cases that the [survey of orders](stale-holder-serves-withheld-file.md) had left.

- Before protocol version 4, any peer made an unsynced holder refuse, even one without a further block. It now serves if no peer claims a higher final block, since none can have a newer order.
- From version 4, a holder could not verify orders if most voters had changed since its last block. It now also uses the voters that peers have proven to its synchronizer.

The tests are `unsynced_holder_of_version_3_refuses_reads_only_while_a_peer_has_more_blocks` and
`holder_that_catches_up_verifies_orders_from_the_voters_that_a_peer_has_proven`. The fix costs nothing.

A holder still refuses while its only peers claim a newer chain that they cannot prove. It cannot tell a liar from an honest peer with a new order.
