# Two fifths of the custodians can shield a holder (open)

Known since [withheld chunks are audited](withheld-chunks-not-audited.md). If 21 of a volume's 53 other custodians lie, a holder that has deleted withheld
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

Test, expected to fail: `holder_that_drops_withheld_chunks_fails_although_half_of_the_custodians_lie` in `zinvault-ledger`.
