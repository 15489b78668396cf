# `put backup` deleted the name of an earlier release's `put backup --as backup/monday`

Left by the [fix for this release's chosen names](put-deletes-chosen-name.md), and noted by the model that wrote it.

- **Symptom.** `ls` no longer listed `backup/monday`.
- **Cause.** An entry of an earlier release does not record its chosen name, so it counted as a file of a former directory `backup`.
- **Fix.** A file deletes such entries below its own name only if the catalog has a confirmation of the whole directory `backup/`. This release saves one with a directory's first `put`. Otherwise a default name gets `~2`.
- **Wrong guess.** That nothing in the catalog tells the two cases apart.
- **Limit.** If `backup` is a local directory that has its own `monday`, `put backup` stores that very name, and replaces it in either shape.
- **Open.** A model tester of this fix found two cases. A confirmation also counts for an entry that an earlier release adds after it, as `file_keeps_a_name_that_an_earlier_release_has_chosen_after_a_confirmation` shows; comparing their times was not tried.
  And an earlier release's directory under `--as office/backup` now stays listed beside a file that replaces it. The fix was kept, since that loses nothing.
- **Test.** `file_keeps_the_names_that_an_earlier_release_has_chosen_below_it`.
- **Cost.** An argument that has turned from a directory into a file is listed as `NAME~2` if this release has never stored all of that directory's listed paths.
