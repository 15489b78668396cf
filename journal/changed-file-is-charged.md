# A `put` that fails because its file changed is charged

Found by a model's comparison of the documents: the client's manual says that only a timeout can cost anything.

If a file changes between its deal and its receipt, `put` reports a failure, and lists the earlier bytes without a path. The
loser of a conditional write likewise pays for its file. This is open. The ledger cannot cancel a recorded deal, and reporting
success would give a path to a half-written file.

Test: `put_that_fails_for_a_changed_file_costs_nothing`.
