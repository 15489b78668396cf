# A bad sector restored the previous signing mark

A model tester of storage read this in the code. Both copies of a mark lay in one page. If that page was lost, the file gave the mark before it, and a node
whose chain journal was lost or rolled back too could sign a second vote in the same step.

Each copy now fills its own pages, with a copy of the previous mark between the two. The positions were those of longer marks already, so files open in both directions.
Abstaining after any damaged copy was rejected: a torn write looks the same, and one power loss could make a third of the voters abstain.

Test: `loss_of_two_adjacent_pages_never_restores_the_previous_value`. Cost: two pages instead of one in each sync.
