# A withheld file blocked the recovery of its parity group's deals

Found by a model tester of the core. While all holders of a volume were down, `status` of a public file sometimes failed with
`cannot get the deals of volume N` if another file of the parity group was withheld: 7 of 211 commands with ten operators.
Receipts use the same look-up. `get` worked, and no data was lost.

- **Cause.** A node decodes whole shard segments, and only custodians get a segment that overlaps a withheld file. In a small volume, the
  deal entries can lie in that segment. The client asked four arbitrary operators to recover deals, and fell back to the shards' holders only for a file's bytes.
- **Fix.** The look-up of deals falls back to the shards' holders too. Both paths use `find_recovery_custodians`.
- **Test.** `receipt_that_only_a_shard_holder_can_decode_is_recovered` in `zinvault-client`.
- **Cost.** A look-up that no holder and none of the four operators answers also reads the volume and its shards from the state, with a timeout of 18 s,
  and asks the shards' holders before it fails. A client that knows that the ledger has no withholding order skips this.
- **Rerun.** In one run of the model tester's probabilistic case, 0 of 32 commands failed, which is too few to prove the fix. The look-up is still slow, probably because operators
  that cannot decode are asked first: 32 commands started in 15 s, against 519 without the order.
