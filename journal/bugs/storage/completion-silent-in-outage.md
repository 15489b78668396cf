# A multipart completion sent nothing during an outage

`check_long_completion_is_kept_alive_until_its_receipt` failed once catalog reads needed a quorum of operators. The completion refreshed the catalog twice
before its keep-alive response, and with all nodes paused each refresh waited for its timeouts, so the client gave up first.

Like PutObject, it now starts from the last known catalog. The fix costs nothing.

`check_abort_and_completion_exclude_each_other` then failed in one run of three, because the completion ended before the abort arrived. It now pauses the nodes,
and an abort does not wait for the network before it looks for a running completion.
