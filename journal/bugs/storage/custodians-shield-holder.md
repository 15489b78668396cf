# Two fifths of the custodians can shield a holder (open)

Known since [withheld chunks are audited](../withholding/withheld-chunks-not-audited.md). If 21 of a volume's 53 other custodians lie, a holder that has deleted withheld
chunks passes its audits and keeps its pay.

The ledger may not see the chunks, so it sees only who vouches. A cheater with t lying custodians looks the same as an honest holder whose other 53 - t
custodians refuse. Every threshold therefore trades one error for the other. The odds are calculated for a volume:

| threshold | a quarter shields a cheater | a quarter fails an honest holder | a third shields | a third fails |
| --- | --- | --- | --- | --- |
| 21 | 1.3% | 1e-8 | 20% | 2e-5 |
| 27 | 4e-5 | 4e-5 | 0.6% | 0.6% |
| 32 | 5e-8 | 0.62% | 5e-5 | 13% |

The second error is the worse one. A coalition that can fail honest holders repeats demands until it has every copy. A shielded holder is dishonest
already and could delete its copy at any moment, so the file loses no copy that it could rely on, and keeps its other holders and its parity.

More confirmers would lower both errors, but each gets withheld bytes. The only other way is a zero-knowledge proof of sealed chunks and their BLAKE3 paths,
which was not built.

## Attempts

Three rules were written and run against the ledger's tests of withholding. The simulator has no orders, so it was not used.

| rule | the cheater with half of the custodians | an intact copy whose other half refuses |
| --- | --- | --- |
| A majority must confirm. | is refused | is refused: 2 confirmations of 3 |
| Over two thirds must confirm scheduled audits, which nobody can repeat. | is refused | is refused: 2 of 4 |
| Two fifths pass an audit, and pay needs over two thirds. | passes | passes with a payment of 0 |

`intact_copy_is_paid_although_half_of_the_custodians_refuse` defeated all three. Each also only moves the threshold at which liars shield a holder.

No rule over these records can do better. Lying custodians can sign exactly what honest ones sign for an intact copy, with a hash from the same distribution, and the public
part needs no withheld chunk. A rule that refuses the cheater of t liars therefore refuses the honest holder that only t confirm, and even unanimity accepts a cheater whose custodians all lie.

Test, expected to fail: `holder_that_drops_withheld_chunks_fails_although_half_of_the_custodians_lie` in `zinvault-ledger`.
