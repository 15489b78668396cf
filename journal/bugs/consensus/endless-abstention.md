# A voter that saw only lock quorums abstained without end

A sweep of the simulator's `random-faults` found it, with seed 107817 of protocol version 3. An abstention ended only on a certificate, because it needs the
round. On this voter's links every lock quorum overtook the last precommit, so it built no certificate, and its peers relayed none.

A quorum's precommits in the vote log now serve too, and a voter that knows only lock quorums asks a peer for its round. Closing the whole voter set on a
lock quorum was rejected, because the voter would miss an epoch. The test is `abstention_ends_although_every_lock_quorum_arrives_before_its_precommits`.
The cost is a few requests during an abstention.
