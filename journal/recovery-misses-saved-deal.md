# Recovery misses a saved file

A model tester of storage and repair suspected both faults from the code. They concern a client that reaches no holder.

- The node took the three newest index entries of a file before it dropped those of released deals and removed volumes. It now drops them first.
- It fetched all saved entries of the volume, but parity cannot decode those of a late upload, so no file of that volume could be read.
  It now fetches the group's prefix if that has the file.

Tests: `query::tests::recovery` in `zinvault-node`. They check the selection; no cluster test covers the second fault.

A repair and a receipt's recovery still need all entries. That matters only if the volume's three holders and both standbys are lost.
