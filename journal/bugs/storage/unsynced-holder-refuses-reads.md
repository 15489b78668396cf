# A holder that was catching up refused every read

A review of the promise on reads found two cases that the [survey of orders](../withholding/stale-holder-serves-withheld-file.md) had left.

- Before protocol version 4, any peer made an unsynced holder refuse, even one without a further block. It now serves if no peer claims a higher final block, since none can have a newer order.
- From version 4, a holder could not verify orders if most voters had changed since its last block. It now also uses the voters that peers have proven to its synchronizer.

The tests are `unsynced_holder_of_version_3_refuses_reads_only_while_a_peer_has_more_blocks` and
`holder_that_catches_up_verifies_orders_from_the_voters_that_a_peer_has_proven`. The fix costs nothing.

One order that it could not verify still made the holder refuse every file. From version 4 it reads the peer's whole list, and refuses only the
files in it. Test: `unsynced_holder_refuses_only_the_files_of_unverifiable_orders`.

## Still open

A lying peer can name any file, and before version 4 it needs only to claim a further block. No fix exists: the holder receives the same
messages from an honest peer whose new voters it cannot prove yet, and then must not serve the file. One synced peer with a verifiable answer ends the refusal.
`unsynced_holder_serves_the_file_of_an_invented_order` is expected to fail.
