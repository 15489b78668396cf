# After `key rotate`, an expired catalog passed for an empty one

Found by a model tester of the client.

- **Symptom.** `expiries`, `ls` and `statement` exited 0, although every file had expired.
- **Cause.** Any readable head counted as a live catalog, and a rotation stores one. The same held for a rotation before the expiry. The [fix for confirmations](confirmation-hides-expired-catalog.md) had covered only log entries.
- **Fix.** A catalog with an expired part counts as expired unless its rest lists a file, a name, a bucket or a renewal rule.
- **Test.** `key_rotation_does_not_hide_the_expiry_of_the_catalog`.
- **Cost.** The library's `View::check_unexpired` is now `async`.
