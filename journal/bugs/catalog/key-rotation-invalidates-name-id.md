# A key rotation invalidates name ids

Found by a model tester of the client and gateway fixes.

- **Symptom.** After `key rotate`, a saved name's `name_id` gets `404`.
- **Cause.** The id was bound to its path by a hash under the current key's secret. That came with the check of ids at other gateways.
- **Fix.** The id [names its write](name-id-unknown-to-other-gateway.md), and depends on neither the path nor the key.
- **Test.** `name_id_outlasts_a_key_rotation`.
- **Cost.** None.
