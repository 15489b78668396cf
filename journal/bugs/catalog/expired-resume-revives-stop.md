# An expired `renew --resume` revived the earlier `renew --stop`

Found by a model tester of the command-line client.

- **Symptom.** A path was stopped and later resumed. A term later, `renew --within` skipped its files and exited 0, and they expired. A deleted bucket could return in the same way.
- **Cause.** Renewing a catalog file, or merging its run, gave the stop rule a new term. The later commit with the resume kept its own, and readers skip an expired run. Only a renewal with new deals repeated the current settings.
- **Fix.** Every renewal of a catalog file repeats the current settings. A merge whose inputs have a renewal rule writes all current rules, since a rule for a parent path can override it, and likewise for buckets.
- **Rejected.** Readers could ignore a stop rule that an expired run may have overridden. That would renew, and charge for, files that were really stopped.
- **Limit.** A renewal or a merge repeats only the settings that it can read at that moment.
- **Tests.** `renewed_catalog_file_revives_no_stop_rule_or_bucket`, `merge_revives_no_stop_rule_or_bucket`.
- **Cost.** Those commits pay about 25 credits, plus its name, for each repeated setting. Such a merge reads a block of every run.
