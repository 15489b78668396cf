# `--as-of` listed a path that had been deleted under version 2

Found by a model's review of the catalog.

- **Symptom.** A path was deleted and written again. For a time between them, `--as-of` gave the deleted content.
- **Cause.** Clients of version 2 recorded a deletion only in the name's record, which the next write replaced.
- **Fix.** For a path with such versions, the query reads the earlier heads back to that time. That also recovers the overwritten first time of returning content. An unreadable or expired head is an error. A deletion that was replaced before any commit had it never reached the network.
- **Test.** `overwritten_deletion_of_version_2_is_found_in_earlier_heads_or_reported`.
- **Cost.** Such a query reads one head for each commit since that time.
