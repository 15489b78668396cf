# A renewed file's history was called complete

Found by a model tester of the command-line client.

- **Symptom.** After the first term ended, its events were missing, with `is_complete: true`.
- **Cause.** The history read one volume.
- **Fix.** It merges the volumes of all renewals, and `omissions` names what may be missing. See also [expired terms](../uploads-and-reads/expired-term-history.md).
- **Test.** `history_names_each_term_whose_volume_is_gone`.
- **Cost.** Requests for each renewal's volume.
