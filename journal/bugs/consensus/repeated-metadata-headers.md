# A repeated metadata header was refused

A model tester of S3 sent one `x-amz-meta-` header twice. Amazon S3 joins the values, but `s3s` refuses the request. A first
attempt joined them in the handler, which such a request never reaches. They are now joined before `s3s` sees them.

Test: `check_repeated_metadata_header_keeps_every_value`.
Cost: none.
