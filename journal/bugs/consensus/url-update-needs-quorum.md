# `operator update --url` failed when most recorded URLs were wrong

A lead of a model tester.

- **Cause.** The command reads its account, which [needs a quorum](../other/lone-node-account-state.md) of operators at their recorded URLs.
  Configured nodes do not count, so nobody could correct a URL.
- **Fix.** With `--url` it goes on without that quorum. The ledger refuses an old nonce, and the command waits for a new final block.
- **Test.** `url_is_corrected_while_one_operator_is_reachable_at_its_own`.
- **Cost.** Without the quorum, nodes that replay old blocks could show the command an old profile.
