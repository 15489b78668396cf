# After a restart with two survivors, clients could not read accounts

A model tester of the operator's tools lost five of seven operators and followed the restart steps. The survivors finalized blocks,
but `ls`, `get PATH`, `withdraw` and `operator register` failed permanently, so no third operator could join.

A client needed answers from a number of operators that it derived from the directory, which lists lost operators until their copies
are replaced. Operators with over two thirds of the weight now suffice whatever their number. They could certify any state anyway,
and no other set can finalize blocks without them, so the fix costs nothing.

Test: `clients_follow_a_third_of_the_weight_once_the_genesis_file_lists_its_restart`.
