# A request that waited replaced a later one

Model testers of the gateway found four such waits. `POST /v1/files` began its write after the body. A copy and a completion
began theirs after reading the catalog, and so did any S3 write just after a start. Every unconditional write now begins on the
arrival of its request.

Tests: `check_slow_upload_does_not_replace_a_later_one`, `check_request_that_waits_for_the_network_does_not_replace_a_later_put`.
Cost: none.
