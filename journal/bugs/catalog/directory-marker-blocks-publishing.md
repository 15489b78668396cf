# An S3 directory marker blocked `publish`

A model tester of S3 created the empty object `a/`. A manifest cannot hold that path, so `publish` failed for the whole tree.
It now leaves such markers out.

That fix missed every other key that is no plain relative path, such as `a/../b` or `a//b`. One of them, which a token with a prefix
can write too, failed `publish --all` for the whole account. `publish` now skips such a file with a warning, as a site does.
Listing it under the hashed name that `restore` gives it was rejected: the manifest would show a path that the catalog does not have.

Test: `check_key_that_is_no_plain_path_does_not_block_publishing`.
Cost: none.
