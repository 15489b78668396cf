# A large file is saved beyond the bonded capacity

A model tester of storage and repair stored a file that was larger than any operator's capacity. It got a receipt, and after one
holder failed, no operator had room for the repair. In production that takes files of several GiB and small or nearly full operators.

A volume reserves only `volume_bytes`, and neither the ledger nor a holder compares a deal's size with the bonded capacity. A holder
could refuse a deal whose excess over the reservation passes its limit for new copies. That has not been attempted, and the bug is open.

Test: `file_above_the_capacity_of_every_operator_is_refused` in `zinvault-ledger`, which is expected to fail.
