# A stall makes live operators look unreachable

The design of [interim copies](../../decisions/sealing-schedule.md#interim-copies) left this open. A probe counted only the operators that were connected at
that moment. Of 600 operators, at most about 384 could be, so a stall would have caused interim copies of most healthy volumes.

An operator now counts as reachable for 25 s after it last had a responsive connection. Each probe dials those whose connections were closed.

Test: `probes_find_more_operators_than_the_connection_limit` in `zinvault-net`, with 24 operators and a limit of 3. It was not run with 600.

Cost: a failure during a stall is noticed up to 25 s later. The operators above the limit still take a handshake each in every probe.
