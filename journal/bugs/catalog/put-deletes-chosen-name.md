# `put backup` deleted the name of `put backup --as backup/monday`

Found by a model tester of the [first fix for chosen names](chosen-name-deletes-other-names.md).

- **Symptom.** The second command exited 0, and `ls` no longer listed `backup/monday`.
- **Cause.** That entry had the same origin, so it passed for a file of a directory `backup` that had become a file.
- **Fix.** An entry records the length of its chosen name as an attribute, and only a `put` under the same name deletes it. A default name that contradicts such an entry gets `~2`.
- **Rejected.** Hashing the name into the origin would have detached existing entries from their local paths.
- **Limit.** It missed the [entries of earlier releases](put-deletes-earlier-release-name.md).
- **Tests.** `new_shape_deletes_only_entries_of_the_same_root_name` and `local_name_gets_a_suffix_if_it_contradicts_a_chosen_name`.
- **Cost.** About 32 bytes for each path of `put --as`, which a gateway of an earlier release sends as an S3 header.
