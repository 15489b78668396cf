# A survivor without its disk and its mark finalized two chains

Suspected by a model tester who reviewed [the end of an abstention at a restart](restart-keeps-abstention.md), which introduced it. Reproduced in an engine test.

- **Symptom.** Of three survivors, the heaviest finalized a block with the second, while the third was still down. The second then stopped, and the heaviest lost its disk and its mark. It finalized another block at that height with the third.
- **Cause.** The abstention ended once a quorum reported no final block above the base, and that quorum included the node itself. With over a third of the weight, it can be all that two quorums share. One of three survivors nearly always has that much.
- **Fix.** The node also waits while it is a quorum with the voters that have made no such report. This changes nothing for a node with a third or less.
- **Tests.** `survivor_with_over_a_third_abstains_while_it_may_have_finalized_a_block_with_an_offline_one` and `survivor_with_over_a_third_votes_once_all_others_report_the_base`.
- **Cost.** If such a survivor has no mark, the restart needs more of the others online: both, if there are three survivors.

## Still open

A vote that has led to no final block can still be forgotten, and the node then signs another in the same round. `survivor_votes_once_in_the_first_round_of_a_restart` is expected to fail.
If no connected peer has received the first vote, the node has the same inputs as one that lost its mark before the restart, and that one must vote. So no rule has both properties.
The node then counts toward the faulty third.
