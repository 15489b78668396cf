# A standby could not fetch a staged withheld file

Found by a model tester of withholding, in the code.

- **Symptom.** The standbys of a renewed withheld file had to wait until a holder had sealed it, which delayed the receipt.
- **Cause.** A staged file has no volume, so holders served it only if it was public.
- **Fix.** Custodians get it while one of the node's recent blocks shows that it belongs to their volume. Trusting the request's volume would give it to every operator.
- **Test.** `staged_withheld_file_goes_only_to_the_custodians_of_its_volume`.
- **Cost.** None. A transfer that outlasts 2k final blocks still waits for the sealing.
