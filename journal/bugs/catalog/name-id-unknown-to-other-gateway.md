# Another gateway answers 200 for a failed name

Found by a model tester of the catalog fixes.

- **Symptom.** The loser of two uploads with `replaces=none` got `409` from its own gateway, and a receipt from the other.
- **Cause.** An unknown `name_id` counted as a success.
- **First fix.** The id had a keyed hash of the path, and any version of that path with the same bytes confirmed it. That included earlier versions, and a key rotation invalidated the ids.
- **Fix.** The id has the series and the counter of its write, and a hash that binds them to the file. The catalog's record of the series shows whether its last write has applied. Readers add a success record for the other writes of a series, and for a failed guard whose path has the write's own content.
- **Tests.** `earlier_version_does_not_confirm_a_later_name`, `other_gateway_confirms_only_a_listed_name`, `every_process_knows_which_writes_have_succeeded`.
- **Cost.** One read of the catalog for an unknown id, and about 40 bytes for each write that overlaps another to its path. A resumed name is paid for even if a later request has listed the same bytes.
