# Uploads stayed slow after a partition

Found by a load test.

- **Symptom.** Uploads were degraded for minutes after the network had healed.
- **Cause.** A client avoided every entry holder that had lost an upload, which left it a few volumes. [Repeated work](overload-repeats-work.md) adds to that.
- **Fix.** It avoids none once most have lost uploads.
- **Test.** `no_entry_holder_is_avoided_once_most_have_lost_uploads`.
- **Cost.** Failed entry holders are then tried again.
