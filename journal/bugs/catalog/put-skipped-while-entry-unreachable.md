# `put` skipped a write on an incomplete catalog

Found by a model tester of the command-line client.

- **Symptom.** It exited 0, and the path kept other content.
- **Cause.** An unreadable entry counted as absent.
- **Fix.** Only a complete view lets a write be skipped.
- **Test.** `put_is_not_skipped_while_a_later_entry_is_unreachable`.
- **Cost.** During an outage, unchanged files get new versions.
