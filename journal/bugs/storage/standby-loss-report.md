# A standby never reports its own loss

A model tester of storage and repair suspected it from the code. Only holders and replacements compared their records with
their disks. A standby with an emptied disk counted until two holders had failed it for `grace_ms`, and for good if they were dead.

Standbys now make the same search. In protocol version 4 their loss report empties the copy and makes them lapse.

Test: `standby_reports_the_loss_of_its_copy_and_stops_counting` in `zinvault-holder`. Cost: one lookup in the store for each standby record.
