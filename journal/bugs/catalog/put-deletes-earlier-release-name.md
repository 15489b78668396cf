# `put backup` deleted the name of an earlier release's `put backup --as backup/monday`

Left by the [fix for this release's chosen names](put-deletes-chosen-name.md), and noted by the model that wrote it.

- **Symptom.** `ls` no longer listed `backup/monday`.
- **Cause.** An entry of an earlier release does not record its chosen name, so it counted as a file of a former directory `backup`.
- **First fix.** A file deleted such entries below its own name only if the catalog had a mark or a confirmation of the whole directory `backup/`. Otherwise a default name got `~2`. But that record also counted for an entry that an earlier release added after it.
- **Fix.** Each entry decides by itself. One with a modification time is from a release that records chosen names. Any other is deleted only if a confirmation of the whole directory is at least as late. The directory's mark, a record in each first `put`, is gone.
- **Rejected.** Comparing every entry with the mark's time: the directory's own later files are later than the mark too. Comparing with the confirmation's `max_time_ms`: it covers only the files that its `put` skipped.
- **Wrong guess.** That nothing in the catalog tells the two cases apart.
- **Limit.** If `backup` is a local directory that has its own `monday`, `put backup` stores that very name, and replaces it in either shape.
- **Open.** An earlier release's directory under `--as office/backup` stays listed beside a file that replaces it. That loses nothing.
- **Tests.** `file_keeps_the_names_that_an_earlier_release_has_chosen_below_it`, `file_keeps_a_name_that_an_earlier_release_has_chosen_in_a_stored_directory`.
- **Cost.** An argument that has turned from a directory into a file is listed as `NAME~2` if an earlier release has listed a path of that directory and no confirmation covers it.
