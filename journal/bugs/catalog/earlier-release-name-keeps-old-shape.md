# A name that an earlier release has chosen keeps stale entries (open)

Found by a model tester of the [fix for chosen names](put-deletes-chosen-name.md), which had caused it.

- **Symptom.** Repeating an earlier release's `put X --as X/NAME` keeps the old shape of a path that has changed between file and directory, beside the new one.
- **Cause.** The entry `X/NAME/a` does not record its chosen name, and counts as stored under `X`.
- **Why no fix exists.** That release's `put X` of a local `X/NAME/a` writes the same record, byte for byte, and that name must be kept. Of the two errors, this one loses nothing.
- **Test.** `new_shape_replaces_an_entry_of_an_earlier_release_below_the_local_name` is expected to fail.
