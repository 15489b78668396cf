# Recovery misses a saved file

A model tester of storage and repair suspected both faults from the code. They concern a client that reaches no holder.

- The node took the three newest index entries of a file before it dropped those of released deals and removed volumes. It now drops them first.
- It fetched all saved entries of the volume, but parity cannot decode those of a late upload, so no file of that volume could be read.
  It now fetches the group's prefix if that has the file.

Tests: `released_deals_and_removed_volumes_do_not_hide_an_older_saved_deal`, `file_before_a_late_upload_needs_only_the_entries_that_parity_covers`.
They check the selection; no cluster test covers the second fault.

A repair had the second fault too, if the volume's three holders and both standbys were lost. It now salvages the group's prefix. The test is
`files_that_parity_covers_are_copied_and_recorded_after_the_loss_of_a_late_upload`, with a short copy in place of the decoder.

So had a receipt's recovery, since the ledger kept only the last `Saved` outcome, whose paths need all entries. From protocol version 4, a late
upload leaves the outcome of each group's prefix in the state. That costs four bytes for each volume, and about 600 for one with a late upload.
A late upload of an earlier version has already replaced that outcome. Test: `receipt_before_a_late_upload_needs_only_the_entries_that_parity_covers`,
which checks the choice of proofs; no cluster test covers it.
