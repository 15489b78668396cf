# A resumed upload lost its name to an earlier DeleteObjects

Found by a model tester of the gateway.

- **Symptom.** An upload followed a pending deletion of several keys, and got `202`. After a crash it got its receipt, and its path stayed deleted.
- **Cause.** It waited for the deletion in memory only. A resumed write has the time of its acceptance, which preceded the deletion's block.
- **Fix.** Its stamp now names that deletion, so its time follows it. A pending conditional write had the same effect, and the spool record now names it too.
- **Test.** `resumed_write_follows_the_earlier_requests_of_its_process`.
- **Cost.** 16 bytes for each such request. A deletion that was never answered, and is saved after the upload, deletes none of its keys.
