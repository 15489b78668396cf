# Ten seconds of a wrong time source stopped the chain for a day

A model tester of consensus and the ledger set five of seven clocks a day ahead for ten seconds. A block with that time became final, and no child
was due before the next day.

The engine now delays a forward step of over two minutes by 360 time units, and continues on the monotonic clock. It applies the step earlier
if a final block shows that its own time is behind. Refusing to sign during the delay was rejected, because it would pause finality.

The tests are in `engine/tests/clock_steps.rs`. The cost: if the step is right and all nodes make it, as after the suspension of a whole local network,
uploads wait for the delay or for a restart of the nodes.

## Clocks that start ahead, or stay ahead

Those nodes cannot tell the error from a long outage, so their block becomes final. Timestamps that may fall were rejected: a dishonest witness could then
backdate blocks, and pay, terms and catalogs rely on their order. A common time that is computed from the wall clock failed on paper, because nodes that start
at different times get different results.

While the last final block is ahead of its clock, a node now continues from that block's timestamp at three quarters of the speed, and starts again at the arrival
of each final block. A node whose own clock is behind still reports that, since its blocks come at full speed. The test is
`chain_resumes_after_a_quorum_has_started_with_clocks_a_day_ahead`. Five real nodes issued receipts after such a correction, and after a restart of all.

What stays open: for up to four times the error, dates are later than the true time, and blocks and deadlines take a third longer. A receipt still proves that its file existed
by its date, but `--as-of` with the true time omits the write. `first_blocks_after_a_correction_have_the_true_time` is expected to fail.

No fix can keep both the true time and the order of dates. Receipts with the false date are signed and cannot be recalled. A later write with the true time would be dated before them,
and `--as-of` would show a state that never existed.

## A failed attempt: timestamps that fall

A trial build let a block's timestamp fall by over two minutes, down to the expiry time, which a clock step does not advance. Nodes then produced on their system clocks instead of slewing.
In the engine test, dates were back 7.6 s after a correction of a day. But after a real outage of a day, one of seven nodes with a clock 12 hours behind got a final block
that was 12 hours early. A receipt would then claim that a file existed before it did, which is worse than a late date, so the change was dropped.

Having each voter check such a block against its clock was not built. It would only raise the number of wrong clocks to a quorum: "a day ahead, then corrected" and
"down for a day, then a day behind" give every restarted node the same inputs, and the first needs the date that backdates the second.
