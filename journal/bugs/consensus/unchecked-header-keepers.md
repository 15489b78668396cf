# Copies of old headers were lost unnoticed

Found by a model's review of the keepers. A node completed a segment once and never read it again, and no node checked another.

| how copies were lost | fix |
| --- | --- |
| Bad sectors or a deleted file, with `kept-segments` intact. Only a client's request healed a page. | Each node reads one kept segment in every time unit, and fetches the damaged pages one by one. |
| A keeper deletes its segments and stays a voter. | The next 16 ranks sample the voters before them, and keep the segment once at most 8 pass. They also do that before they delete their own copy. |
| A keeper's successor waited for the next old segment, which takes a day on an idle chain. | A pass also starts when a voter has left. |
| After fast growth, the former keepers may all rank beyond the 64 that a fetch asks. | A background fetch ends with 64 random other operators. |

An emptied disk was refilled already, since it loses `kept-segments` too.

Tests: `damaged_and_deleted_copies_of_an_old_header_are_replaced`, a cluster test, covers the first two rows. The unit tests
`departure_of_a_voter_requires_a_pass_and_an_arrival_does_not` and `only_a_background_fetch_ends_with_the_operators_beyond_the_asked_ranks` cover the other two.

Cost: in every 10 s a node reads 2.3 MB, or fetches nine pages of 17 KB or nine proofs. If half of the voters are unreachable, the others keep further
segments for good, up to twice their share.

## Still open

A segment is lost if all its keepers delete it between two checks. No audit prevents that, and neither would sealed volumes: a keeper can pass and then
delete. Only more copies lower the odds, and certainty takes over a third of all voters, or 46 MB a day for each where the target is 6.
`old_header_outlasts_its_deletion_by_its_keepers` is expected to fail.
