# The recovery from conflicting chains stopped finality

A model tester of the operator's tools had two of four operators sign two chains, and agreed on the one that they had signed first. Moving the other
chain aside kept the signing marks, whose final height and locks were of the rejected chain. Three quarters of the weight never voted again.

Deleting the marks does not help, because a node without one abstains until others certify a block. Dropping all those operators would lose their copies.
The restart already resets marks, since votes sign the hash of the new voter set, but it spared marks above its base. `has_conflicting_mark` in a node's
`chain.restarts` entry now resets such a mark once, and the manual uses the restart when the agreed chain has two thirds of the weight or less.

The test is `survivors_with_marks_of_a_conflicting_chain_vote_again_from_the_base`. The cost: that recovery removes at least one operator that signed both chains.
