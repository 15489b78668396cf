# A copy with a space in its source copied another object

A model tester of S3 moved `lot 1.txt` with s5cmd, which encodes a space as `+`, and got the content of `lot+1.txt`. `s3s` keeps
a `+` in `x-amz-copy-source`. The gateway now parses the header again with `+` as a space.

Test: `check_plus_in_a_copy_source_is_a_space`.
Cost: a client that sends a literal `+` must encode it as `%2B`, as the SDKs do.
