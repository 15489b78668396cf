# `statement` listed catalog charges that were never made

Model testers of the command-line client ran several `put` commands at once. The catalog lines exceeded what was paid by up to
half, and a positive `unlisted_deals` hid that.

Racing commits build the same merge output. The ledger charges for it once, and each writer listed it in its commit's sum.
A head now has one charge for each file, under that file's id, and a statement counts each id once. That adds 49 bytes for
each file of a commit. Old sums cannot be split, so an excess now has its own line, `overstated_charges`. A statement of an
expired catalog exits non-zero.

A killed and resumed `put` of 200,000 files paid 0.2% over its quote, all for the catalog. `scripts/measure-client.sh` started
the second `put` before the killed one had released its lock, which would make the second one commit the same names again.
The script now waits. That run was not repeated, so this cause is a guess.

A model tester saw a large `unlisted_deals` while the catalog was being renewed. The renewed files are paid before the commit that lists their
charges, as with a running `put`. `catalog_files_that_a_listed_file_outlives_are_announced_renewed_and_charged` shows that no difference remains.

Tests: `charges_of_racing_writers_add_up_to_what_the_account_paid`, `charge_that_was_never_made_is_no_unlisted_deal`.
