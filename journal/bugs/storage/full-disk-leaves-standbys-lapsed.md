# Standbys stayed lapsed after a full disk

Found by a model tester of disk faults. On five operators, both standbys and one holder of an open volume had a full disk for ten time units.
The file still had `protection: none` long after they had space again. No bytes were lost.

A disk report made the ledger revisit only the operator's growing volumes, and this one had closed meanwhile. A small network has nobody to replace
a lapsed standby. In protocol version 4, the end of a full disk also revisits the operator's standby copies.

Test: `standbys_of_a_volume_that_closed_during_their_full_disks_return` in `zinvault-ledger`, which shows the fault in version 3.
