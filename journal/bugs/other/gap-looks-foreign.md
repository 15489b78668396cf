# A salvaged copy looks like another operator's

A model tester of storage and repair suspected it from the code. After `rotate-keys`, a node decodes the first file of a stored copy to check
that `data_dir` is its own. If that file was a gap, it did not decode, and the node refused to start. Files with gaps are now skipped.

Test: `copy_whose_first_file_is_a_gap_is_not_foreign` in `zinvault-store`. Cost: none.
