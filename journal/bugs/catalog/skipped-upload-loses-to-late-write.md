# A confirmed repeat of the current content lost to an earlier write

A model tester of the gateway uploaded a path's current content again, after a killed `put` of other content. The upload was
confirmed without a record, so the resumed change looked newer. The same skip explains a missing version that a model tester saw,
and could drop a write after a stale read. The gateway and `upload_named_file` now write the name again.

The first fix left two skips. A resumed write is now skipped only if the catalog has that write, or its content with a later
time. A repeat that the account cannot pay for gets `402`.

Tests: `check_repeated_upload_gives_its_name_a_new_time`, `resumed_write_of_unchanged_content_is_skipped_only_once_it_has_applied`,
`further_name_that_the_account_cannot_pay_for_is_refused`.
Cost: about 1,500 credits and the time of an upload for each repeat.
