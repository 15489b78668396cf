# A killed `renew` revived a stop rule

Found by a model tester of the command-line client.

- **Symptom.** A later `put` published the killed run's copy of a stop rule. That copy outlived a `renew --resume` from another directory.
- **Cause.** The [fix for renewed stop rules](expired-resume-revives-stop.md) put the copies into the outbox for the whole run. They keep their published times, so adoption does not check them.
- **Fix.** A commit that repeats settings also writes the current ones that it lacks.
- **Test.** `late_commit_of_a_killed_renewal_revives_no_stop_rule_or_bucket`.
- **Cost.** Such a commit reads the settings once more.
