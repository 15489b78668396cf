# A key rotation invalidates name ids (open)

Found by a model tester of the client and gateway fixes.

- **Symptom.** After `key rotate`, a saved name's `name_id` gets `404`.
- **Cause, read from the code.** The id is bound to its path by a hash under the current key's secret. That came with the check of ids at other gateways.
- **Possible fix, not built.** Also try the catalog's former secrets.
- **Test.** None.
