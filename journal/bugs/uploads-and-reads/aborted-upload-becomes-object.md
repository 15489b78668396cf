# An aborted multipart upload became an object

A model tester of S3 killed a gateway during a completion and then aborted the upload, with status 204. The deal had been sent
with its name, but a restart reopened the upload as idle. An abort now gets `OperationAborted` while an abandoned write with the
upload's id may still take effect, and `NoSuchUpload` once it has. A first version missed conditional completions, which belong
to no series.

Tests: `check_abort_after_a_crash_fails_or_leaves_no_object`, `interrupted_write_is_known_after_a_restart_with_or_without_a_guard`.
Cost: an abort reads the catalog.
