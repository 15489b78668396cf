# A restart dropped the lost operators' last final blocks

Suspected by a model tester of consensus, and reproduced in an engine test.

- **Symptom.** The survivors' base was below a block that the lost operators had finalized, so receipts from those blocks were not on the chain.
- **Cause.** The lost operators received the survivors' precommits, but their own were not delivered. They alone had the certificate.
- **Fix.** The base is the target of the survivors' latest precommit, which `/v1/status` reports. A certificate has a precommit of any third of the weight, and
  honest precommits of later rounds descend from its block. With `is_base_uncertified`, a node makes that block the root of its tree, and stores it as final with the survivors' first certificate.
- **Rejected.** The highest precommit may be of an earlier round, on a dead fork. Adopting every base without the flag would let a node skip a certificate that exists, and answer from an older state than its peers.
- **Tests.** `block_that_only_the_lost_operators_certified_stays_on_the_chain`, at each height of a voter set, and `uncertified_base_is_reached_by_late_restarted_and_new_nodes`.
- **Cost.** Until the survivors finalize a block, the tip can be 2k above the last final one. `block_under_k_others_is_final_after_a_restart_from_an_uncertified_base` is expected to fail.

## What no restart can keep

Lost operators with over two thirds of the weight are a quorum by themselves. They can finalize blocks of which no survivor has received a byte, and those blocks
are lost with their disks. `block_that_a_lost_quorum_finalized_alone_stays_on_the_chain` is expected to fail.
