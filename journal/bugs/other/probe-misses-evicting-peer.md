# A probe missed a running operator

Found by `probes_find_more_operators_than_the_connection_limit`, in 1 of about 45 runs.

- **Symptom.** Twenty probes did not find exactly the running operators.
- **Cause, read from the code.** Contacts were sampled at each maintenance. A peer above its own limit can close each new link before that.
- **Fix.** A completed handshake counts as a contact.
- **Test.** That test, which now prints the missing operators. No deterministic one exists.
- **Cost.** None.
