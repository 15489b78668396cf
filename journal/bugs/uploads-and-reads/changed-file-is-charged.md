# A `put` that fails because its file changed is charged

Found by a model's comparison of the documents: the client's manual says that only a timeout can cost anything.

If a file changes between its deal and its receipt, `put` reports a failure, and lists the earlier bytes without a path. The
loser of a conditional write likewise pays for its file. This is open. The ledger cannot cancel a recorded deal, and reporting
success would give a path to a half-written file.

A change before the last byte is read for the transfer [no longer costs anything](grown-file-is-sent-and-charged.md). For the rest, no fix in the client exists. The change, or the rival write, can come after the deal is final, and the ledger can see neither: the file is
local, and the condition is encrypted. It could only refund on the payer's word. The holders have then sealed and published the bytes,
so anyone could get that work, and its lottery tickets, for free. Both writers check what they can before they pay: `put` waits for two quiet seconds,
and a gateway evaluates the condition against the catalog and its own pending uploads. Reserving the name first would still charge the loser for its reservation.

Test: `put_that_fails_for_a_changed_file_costs_nothing`.

The loser of a conditional write has [its own entry](../catalog/failed-conditional-write-is-charged.md).
