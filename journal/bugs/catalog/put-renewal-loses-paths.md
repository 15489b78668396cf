# A renewal by `put` lost the older path and the first receipt

Found by a model tester of the command-line client.

- **Symptom.** After the same bytes were stored under a second path late in their term, `expiries` was silent, and the first path and the filing date expired.
- **Cause.** The upload listed only its own deal and path. The search noticed that, and nobody printed the result.
- **Fix.** `expiries` and the gateway report such a file as partly renewed, and a renewal lists it again without a new deal.
- **Test.** `expiry::files_are_renewed_or_reported_at_the_end_of_their_term`.
- **Cost.** None.
