# Another gateway answers 200 for a failed name (partly open)

Found by a model tester of the catalog fixes.

- **Symptom.** The loser of two uploads with `replaces=none` got `409` from its own gateway, and a receipt from the other.
- **Cause.** An unknown `name_id` counted as a success.
- **Fix.** Half of the id is a keyed hash of the path. For an unknown id, a gateway gives the receipt only if the catalog lists the file under that path, and otherwise `404`.
- **Open.** The catalog does not say which request listed a version, so an earlier version with the same bytes and path counts too.
- **Tests.** `other_gateway_confirms_only_a_listed_name`, and the expected failure `earlier_version_does_not_confirm_a_later_name`.
- **Cost.** One read of the catalog for an unknown id. After a key rotation, the ids of earlier successes get `404`.
