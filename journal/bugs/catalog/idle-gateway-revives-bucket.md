# An idle gateway wrote to a deleted bucket

A model tester of S3 deleted a bucket through one gateway, and stored an object in it through another. Writes looked for their
bucket in the last known state, however old. They now check it again in a recent view, after the body has arrived.

Tests: `check_idle_gateway_does_not_revive_a_deleted_bucket`.
Cost: up to one read of the catalog each half second while objects are written; during an outage, a PutObject waits before it is spooled.
