# A lower `retention_ms` lost the catalog

Found by model testers of the command-line client and of the operator's tools.

- **Symptom.** One new term after the vote, the paths of files that were still paid for were gone.
- **Cause.** A catalog file was assumed to outlive its records, and nothing looked up its term.
- **Fix.** `expiries` and the gateway look up the terms of all catalog files and entries. `renew --within` and every gateway store those again that a listed file outlives. A gateway does that without `auto_renew` too, since the owner has paid for files that would lose their names. An expired catalog file is restored from a cache.
- **Test.** `catalog_files_that_a_listed_file_outlives_are_announced_renewed_and_charged`, `expiring_log_entry_is_absorbed`, and the model test in `catalog/tests/model.rs`. `first_receipt_and_paths_outlive_the_first_term` waited for the old head to expire, which a renewal now prevents. It waits for a later file of another account instead.
- **Cost.** An account in use pays for its catalog's size about once a term. Each check looks up one deal for each catalog file.
