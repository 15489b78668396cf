# A key rotation lost all names

Found by a model tester of the operator's tools.

- **Symptom.** Before version 3, the new key listed nothing if the head had been unreachable.
- **Cause.** A head of that format cannot pass on the old secret.
- **Fix.** The rotation fails until the catalog is readable.
- **Test.** `rotation_while_the_head_is_unreachable_loses_no_name`.
- **Cost.** Before version 3, a stolen key cannot be replaced during such an outage.

A model tester also suspected that a rotation during an account's first upload loses that name. Its script did not reproduce that: an unsaved entry counts as a location, so the rotation commits and passes the old secret on.
