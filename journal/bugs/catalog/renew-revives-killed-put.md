# A renewal published the version of a killed `put`

Found by a model tester of the command-line client.

- **Symptom.** It replaced a later, acknowledged version.
- **Cause.** Views included adopted records with provisional times, and the renewal copied them.
- **Fix.** Outbox logs keep the published time that each change has seen. Every refresh turns a conflicting adopted change into an earlier version.
- **Test.** `renewal_does_not_publish_the_superseded_name_of_a_killed_put`.
- **Cost.** One look-up for each name. An outbox of an earlier release replaces no existing path.
