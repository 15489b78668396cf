# Five operators could hide a file or an account's changes

Found by a model's review of the client's trust assumptions.

- **Symptom.** If the two to five operators that a client asked all lied, or were cut off with it, it answered 404 for a saved
  file, paid for it again, or read an old catalog.
- **Cause.** The quorum for an answer without a proof counted operators, and stopped at five.
- **Fix.** Look-ups, their pages, the confirmation of the checkpoint and the search for a withdrawal also need over a third of the
  checkpoint's weight. If the indexes list a file and its holders deny every deal, all of them must have answered.
- **A new risk.** Nearly every such quorum includes a liar, whose invented volume would hold up each upload. A volume that a quorum
  omits is therefore dropped.
- **Rejected.** A random sample by weight needs only 26 answers, but a client that reaches only liars cannot replace the silent members.
- **Tests.** `minority_of_the_weight_neither_hides_a_file_nor_confirms_an_account`, `volume_that_a_minority_invents_is_ignored`,
  `two_holders_do_not_hide_a_file`.
- **Cost** at 600 equal operators (calculated, not measured). A batch of look-ups takes 226 requests instead of 5, and waits for
  the 201st answer. Batches are 200 ms apart instead of 20, which adds 0.1 s to a busy client's mean upload. A gateway at 20,000
  uploads a minute sends 1,100 requests and 2.4 MB of file ids a second. A client that reads accounts sends 226 small requests
  in 10 s. Names, balances, uploads and 404 need a third of the weight to be reachable. Reads by file id still need one holder.

## Still open

Liars and honest operators that are cut off with the client can reach a third together. To the client that is a chain which has
stalled. Only answers from two thirds would tell the two apart, and then no name could be read during any stall.
Test: `two_liars_and_one_cut_off_operator_do_not_hide_a_file`.

See also [two lying holders](../storage/two-holders-hide-deal.md).
