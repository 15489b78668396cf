# One withheld file stopped ledger time

Found by a model tester on four real nodes.

- **Symptom.** After a file of 8 MiB was withheld, one operator produced every block, and a dead holder was never replaced.
- **Cause.** Since [withheld chunks have no tickets](../consensus/block-won-with-zeros.md), the holders had only fallback tickets, which always lost. Ledger time needs blocks of three
  producers or of over a third of the weight, so it stopped, and every deadline with it. Unreadable windows, voters without copies and slow voters have the same effect.
- **Fix.** Once half a deadline is unconfirmed, fallback tickets have no delay. If ledger time still reaches its limit, the recent producers' tickets get that delay, whatever their advantage is.
  Letting ledger time run without confirmation was rejected, since two producers could then fail audits after a stall.
- **Tests.** `ledger_time_runs_while_only_one_voter_has_ordinary_tickets` and `ledger_time_runs_while_all_voters_but_one_are_slow`.
- **Cost.** In that state, the founding file wins one or two blocks in 100 s, and deadlines that follow the confirmed time end up to 100 s late.
