# S3 listings omitted paths that are not UTF-8

A model tester of S3 stored such a path with `put`. Listings skipped it, so a sync was incomplete and the bucket could not be
emptied. Percent-encoding its bytes would list it, but `s3s` refuses such a key in a request. Each invalid byte now maps to a
private use character, in both directions.

Test: `check_path_that_is_not_utf8_is_listed_and_can_be_read` and `keys::tests`.
Cost: such a key is listed in the order
of its path. A key with U+10FE80 to U+10FEFF that an earlier release stored is readable by `get` and its file id, but not by S3.
