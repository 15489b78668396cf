# Holders could choose their volume's standbys

Found by a model's review of what a quarter of the operators can do. The known issue was that two holders can shield a bad standby. The review
found a worse one.

| fault | cause | fix, from version 4 |
| --- | --- | --- |
| Three holders get every copy of their volume, and can then delete saved files. A quarter has all three in one volume of 64. | They could dismiss standbys without limit, and each was removed once they had attested its successor. | From the fourth redraw on, the six earliest former standbys stay as sources until parity covers the volume. |
| The same without any report | They served new files late to an honest standby, which lapsed and was replaced. | The fourth redraw also closes the volume, and a closed volume's standbys can copy from each other. |
| Two holders shield a bad standby. | The third holder's report had no effect. | The volume gets one more standby while a reported one is active. |

With three redraws, the coalition gets all three standbys in 17% of its volumes, which is one volume in 380 instead of 64 (calculated). A lower limit
would close volumes after ordinary outages.

Rejected on paper: a jury of 28 drawn voters for each dismissal. It does nothing against lapses, and an outsider cannot check a standby that calls its
chunks withheld. A dismissal by one holder would let it take any honest standby's pay.

Tests, which show each fault in version 3: `three_holders_cannot_dismiss_standbys_until_only_their_own_have_the_files`,
`volume_closes_if_its_holders_keep_making_standbys_lapse` and `standby_that_two_holders_shield_is_supplemented_once` in `zinvault-ledger`.

Cost: a volume whose standbys fail four times closes early, and has up to six unpaid copies until parity covers it. One holder can cause one more
copy of its volume. A shielded standby keeps its pay and its entry in the file's status.
