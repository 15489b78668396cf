# An S3 directory marker blocked `publish`

A model tester of S3 created the empty object `a/`. A manifest cannot hold that path, so `publish` failed for the whole tree.
It now leaves such markers out.

Test: `check_directory_marker_does_not_block_publishing`.
Cost: none.
