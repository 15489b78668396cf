# `put` hid the files of release 0.1.0

Found by a model tester of the operator's tools.

- **Symptom.** Another local path of the same name replaced or deleted them.
- **Cause.** A manifest records no local path, and `put` took its entries for its own.
- **Fix.** They count as its own only if most overlapping files are equal, and it never deletes them. Recording the origin was rejected, since storing an unchanged tree must cost nothing.
- **Test.** `manifest_entries_belong_only_to_a_tree_with_mostly_equal_files`.
- **Cost.** An old directory whose files have mostly changed becomes `NAME~2`. Another directory with mostly equal files still adds versions.
