# A bad bit in the next file keeps an outboard from being rebuilt

A model tester of storage deleted the outboards of a volume's last copy, and flipped a bit at the start of its second file. The intact first file
stayed unreadable. Its outboard was computed from whole verified stripes, and its last stripe included the second file's first chunks.

The file's own chunks are now decoded unchecked, and the result is compared with the file id.

Test: `outboard_is_recomputed_beside_a_damaged_file` in `zinvault-store`. Cost: none.
