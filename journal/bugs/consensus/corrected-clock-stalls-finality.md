# A corrected clock stopped finality for an hour

A model tester of the node started two of four nodes 135 s behind, and then corrected their clocks. The [delay of forward steps](clock-excursion-halts-chain.md)
kept them on the wrong time, since only a final block ended it and neither half could finalize one.

The step now also applies after eight time units without a final block while a quorum is connected. A witnessed block with the stepped time was rejected as
evidence, because one node that starts with a wrong clock can make one.

A second model tester combined a wrong step of a day with a restart of three of seven nodes, and that stall let the step through. A stall therefore confirms only
steps of up to an hour. The test is `only_a_short_step_applies_soon_if_finality_stalls`.

That left an hour's stall after clocks that had started over an hour behind. Such a node has either finalized nothing or seen blocks from its future before the
step, and then a stall confirms a step of any length. The test is `finality_resumes_soon_after_clocks_that_started_a_day_behind_are_corrected`.
The cost: a wrong step just after a start applies too if finality stalls.
