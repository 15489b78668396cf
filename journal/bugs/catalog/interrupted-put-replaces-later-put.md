# An interrupted PutObject replaced a later one

A model tester of S3 killed a gateway whose holders had a large object with its name, and then wrote the key again. The spool
had no stamp for S3 writes, so the restarted gateway could not supersede the first write. The record now has the stamp, which a
restart registers without sending the name again. Records of earlier releases have no stamp to register.

Test: `write_after_a_restart_supersedes_an_interrupted_one`.
Cost: a new kind of spool record, which an earlier release resumes as an unnamed upload.
