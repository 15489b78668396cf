# An interrupted PutObject replaced a later one

A model tester of S3 killed a gateway whose holders had a large object with its name, and then wrote the key again. The spool
had no stamp for S3 writes, so the restarted gateway could not supersede the first write. The record now has the stamp, which a
restart registers without sending the name again. An abandoned write is also remembered for 60 time units with blocks, not of
wall time, so a stall no longer ends that early. Records of earlier releases have no stamp to register.

Tests: `write_after_a_restart_supersedes_an_interrupted_one`, `abandoned_write_is_superseded_after_a_long_stall`.
Cost: a new kind of spool record, which an earlier release resumes as an unnamed upload.
