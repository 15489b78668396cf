# `devnet` was ready before the first final block

Found by a model tester of the gateway.

- **Symptom.** With `--gateways 0`, `cluster.json` appeared at height 0. `ls` then failed with "no block above the genesis is final yet". `put`, `balance` and `withdraw` worked.
- **Cause.** Only a gateway's status waits for a final block, and a node is synced at the genesis too. So every host without a gateway was ready too early.
- **Fix.** Every local process must report a final block.
- **Test.** `host_without_a_gateway_is_ready_only_once_a_block_is_final`.
- **Cost.** About a second on a host without a gateway (one run, four operators).
