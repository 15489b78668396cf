# The status omitted the voter set of an old restart

Found by a model that read the code, and reproduced in a cluster test.

- **Symptom.** `restart_set_hashes` in `/v1/status` lost an entry, so an operator could publish an incomplete list.
- **Cause.** The hash comes from the header after the base, which a node deleted with its segment, or never fetched after a snapshot.
- **Fix.** Every node fetches and keeps that header's page. Until it has it, the entry is `null`, which a genesis file does not accept.
- **Test.** `status_lists_a_restart_whose_header_is_old`.
- **Cost.** 32 headers per restart.
