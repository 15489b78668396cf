# Receipts pause during an upgrade from version 1 (open)

Found by the project's rolling upgrade test.

- **Symptom.** A new gateway on a network of version 1 gives no receipt for 11.8 time units at a time; the limit is six. Two runs each on an
  idle machine gave 11.8 and 11.9 from version 1, 4.9 and 5.0 from version 2, and 0.9 and 3.1 from version 3.
- **Cause.** The pause starts with the new gateway, not with a node's restart, which was the first guess. Without a catalog log, an upload
  is acknowledged after the commit that lists it. A commit stores its files and then sets the account's pointer. Each step takes at least
  k = 6 blocks of one time unit, and a commit builds on the previous one.
- **Options, rejected on paper.** Acknowledging before the commit loses confirmed names with the gateway's disk. Overlapping commits would
  evaluate conditional writes against a head that may still lose to another writer.
- **Test.** `receipts_do_not_pause_in_a_rolling_upgrade_from_version_1` is an expected failure. It checks everything else first.
