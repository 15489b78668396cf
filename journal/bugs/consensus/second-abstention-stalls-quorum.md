# A voter abstained a second time and stalled a bare quorum

A sweep of the simulator's `random-faults` found it, with seeds 101304 and 106658 of protocol version 3. A voter lost its mark, abstained and resumed with a
witness height of zero. After a later loss of its chain store, it downloaded blocks with its own old witness proofs, took its mark for stale and abstained again.
The quorum needed it, so no newer certificate came.

The write that ends an abstention now raises the witness height to the certified height. Ignoring own proofs in final blocks was rejected, because they
are the best evidence of a stale mark. The test is `witness_proofs_of_a_lost_mark_start_no_second_abstention`. The fix has no known cost.
