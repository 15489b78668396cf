# An online founder loses its weight, and an exit ends the quorum

The simulator found the first: in a network of four, a founder that had been replaced never voted again, and one more
failure stopped finality. A model tester of consensus suspected the second from the code: the weight of an exiting founder lapsed although
another one was dead, which left two of three voters.

A lapse was permanent, and a founder without a copy counted as failing because no audit could notice its death. In protocol version 4:

- A replaced founder that is online gets its starting weight back, within the step bound. Without a copy it owes a heartbeat in each epoch.
- Only a suspended founder counts as failing.
- A live founder's lapse waits while the silent voters would have a third of the remaining weight.

Tests: `founders::` in `zinvault-ledger`, which show both faults in version 3.

Cost: one record an epoch from each founder without a copy, whose death is noticed up to an epoch later. An exit, and so its bond, can wait
until the dead founder is replaced. A death that nobody has reported yet still does not hold an exit back.
