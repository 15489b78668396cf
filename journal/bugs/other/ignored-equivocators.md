# Equivocators stall a round forever

- **Symptom.** In two of 19 new seeds of `double-signing --nodes 10 --blocks 40`, finality stopped for good. No nodes disagreed. Two other commits had no such seed among 82.
- **Wrong guess.** Some voters seemed to lack the equivocators' second votes, since their estimates differed. Their logs had all of them.
- **Cause.** An equivocator was passed to `finality-grandpa` as two votes for the root of its block tree. The library ignores a vote below the round's base, and that base rises once an earlier round of the same voter
  is final. Its quorum of prevotes then lacked the equivocators, so some voters never precommitted. Release fe01e26 has the same code.
- **Fix.** Each block of the tree gets the two votes. A hundred seeds then had no violation, which alone proves little at that rate.
- **Open.** A single vote for a block that the certified one excludes also counts as the root, and is ignored in the same way. No seed has shown a stall from that.

Test: `equivocator_completes_a_quorum_in_a_round_whose_base_is_above_the_root`. Its first form had two rounds, and passed without the fix.
