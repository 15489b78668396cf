# Look-ups failed once every founder had moved

A model tester of the operator's tools changed all founders' URLs. `status`, `export-receipt`, `history` and `audit` failed,
although `nodes` had the new ones.

The index query started with the URLs of the genesis file, before the first refresh of the directory. A failed query now
refreshes it, and is repeated if it has changed.

Test: `lookup_follows_operators_that_have_all_moved`.
