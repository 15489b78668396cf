# Another gateway answers 200 for a failed name (open)

Found by a model tester of the catalog fixes.

- **Symptom.** The loser of two uploads with `replaces=none` got `409` from its own gateway, and a receipt from the other.
- **Cause, read from the code.** An unknown `name_id` counts as a success.
- **Possible fix, not built.** Put the id into the catalog entry, where every gateway can look it up.
- **Test.** None.
