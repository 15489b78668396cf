# A shared operator's copy counted for a lost deal

Found by a model tester of the client fixes.

- **Symptom.** An account sent a lost file again and got its old receipt. After another account withheld the same bytes, reads got `503`.
- **Cause, read from the code.** The [earlier fix](../uploads-and-reads/reupload-relies-on-foreign-deal.md) asks the operators of the deal's volume, but a segment request names no volume, so they may answer from another.
- **Fix.** If several volumes have the file, a copy of the deal's own volume must also prove random chunks of it. That sample could
  [miss a small loss](reupload-misses-damage-beside-other-deal.md).
- **Test.** `copy_in_another_volume_of_the_same_operators_does_not_count_for_a_lost_deal`.
- **Cost.** One query of the volume and three proofs for each such file.
