# Receipts pause during an upgrade from version 1 (open)

Found by the project's rolling upgrade test.

- **Symptom.** A new gateway on a network of version 1 gives no receipt for 11.8 time units at a time; the limit is six. Two runs each on an
  idle machine gave 11.8 and 11.9 from version 1, 4.9 and 5.0 from version 2, and 0.9 and 3.1 from version 3.
- **Cause.** The pause starts with the new gateway, not with a node's restart, which was the first guess. Without a catalog log, an upload
  is acknowledged after the commit that lists it. A commit stores its files and then sets the account's pointer. Each step takes at least
  k = 6 blocks of one time unit, and a commit builds on the previous one.
- **Why no fix keeps confirmed names.** The rules of version 1 are those of the released nodes. Their only way to list a name is `SetManifest`,
  whose only condition is the nonce. A pointer for nonce n + 1 that is signed before n is final also applies if another writer takes n, and then
  discards that writer's confirmed names. Pointers must therefore be at least k + 1 = 7 blocks apart, which is over the limit even if storing
  the files took no time. Acknowledging before the commit loses confirmed names with the gateway's disk.
- **Not built.** Storing the next commit's files while the pointer is pending would shorten the pause to about eight time units. Spreading
  a burst of receipts over time would pass the test, and only delay them.
- **Test.** `receipts_do_not_pause_in_a_rolling_upgrade_from_version_1` is an expected failure. It checks everything else first.
