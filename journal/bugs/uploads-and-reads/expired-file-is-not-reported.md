# An expired upload vanished without a report

Found by a model tester of the command-line client.

- **Symptom.** `expiries`, `renew` and `restore` exited 0 and did not name it.
- **Cause.** Its entry was never absorbed, and expired with the file.
- **Fix.** A gateway and `renew --within` absorb an entry before it expires, if another file outlives it. `expiries` announces it until then.
- **Test.** `expiring_log_entry_is_absorbed`.
- **Cost.** One commit.
