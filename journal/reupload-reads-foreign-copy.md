# A shared operator's copy still counts for a lost deal (open)

Found by a model tester of the client fixes.

- **Symptom.** An account sent a lost file again and got its old receipt. After another account withheld the same bytes, reads got `503`.
- **Cause, read from the code.** The [earlier fix](reupload-relies-on-foreign-deal.md) asks the operators of the deal's volume, but a segment request names no volume, so they may answer from another.
- **Possible fix, not built.** Request a chunk proof, which names its volume.
- **Test.** None.
