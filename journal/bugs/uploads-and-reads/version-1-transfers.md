# Transfers of protocol version 1 could be repeated

A model tester repeated a version 1 withdrawal after the upgrade, and it was debited again. A repeated deposit was called
refused, which invites a second signature under the next number.

Version 1 keeps no references, and its blocks are pruned long before an upgrade starts, so no ledger rule can recognize
such a withdrawal. `withdraw` now writes each attempt under version 1 to `data_dir/withdrawals`, and confirms it from the
blocks of a quorum of operators instead of from the nonce. `deposit submit` says that the account was credited under version 1.

For a withdrawal by an earlier release or from another `data_dir`, it also searches the retained blocks, on one node's word for
each. That reads up to 8,640 blocks. At first it did so only while the network ran version 1. After the upgrade it now finds the last block of
version 1 by bisection, for which a node's block document has gained `protocol_version`. That costs each withdrawal about 35 requests on a network that was founded with version 1.

Once the block is pruned, such a withdrawal is still paid again, and no fix can exist. The state is then the same as if it had had another
reference. Refusing every reference that might have been used would lock the balance of each account that signed any record under version 1.

Tests: `transfers_of_version_1_are_applied_once` and `withdrawal_of_version_1_is_recognized_after_the_upgrade_without_its_record`, which need release 0.1.0.
`reference_of_a_version_1_withdrawal_is_refused_after_the_upgrade` is expected to fail.
