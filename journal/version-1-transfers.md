# Transfers of protocol version 1 could be repeated

A model tester repeated a version 1 withdrawal after the upgrade, and it was debited again. A repeated deposit was called
refused, which invites a second signature under the next number.

Version 1 keeps no references, and its blocks are pruned long before an upgrade starts, so no ledger rule can recognize
such a withdrawal. `withdraw` now writes each attempt under version 1 to `data_dir/withdrawals`, and confirms it from the
blocks of a quorum of operators instead of from the nonce. `deposit submit` says that the account was credited under version 1.

A withdrawal that an earlier release made, or one from another `data_dir`, is still paid again. Nothing records it.

Test: `transfers_of_version_1_are_applied_once`, which needs release 0.1.0.
