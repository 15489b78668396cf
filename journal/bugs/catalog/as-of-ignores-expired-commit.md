# `--as-of` gave the version that an expired commit had replaced

Left by the [fix for current names](expired-run-uncovers-old-version.md), and noted by the model that wrote it.

- **Symptom.** For a time after the expired commit, `--as-of` listed the older version if its bytes were stored again. Neither it nor `ls --versions` said that versions were missing.
- **Cause.** It reads the records of versions, and only the records of names were hidden.
- **Fix.** It skips, with a warning, each replaced version whose own term ended no later than the expired run. Both commands warn that a part of the catalog has expired.
- **What stays open.** The versions of that commit cannot be listed. Their only record was in a file whose term has ended, and which the network has deleted.
- **Tests.** `earlier_state_lacks_a_version_that_an_expired_commit_may_have_replaced`. `version_of_an_expired_commit_stays_listed` is expected to fail.
- **Cost.** The skipped version is also missing for the times at which it was current. `ls --versions` still has its file id.
