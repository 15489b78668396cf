# A corrected clock stopped finality for an hour

A model tester of the node started two of four nodes 135 s behind, and then corrected their clocks. The [delay of forward steps](clock-excursion-halts-chain.md)
kept them on the wrong time, since only a final block ended it and neither half could finalize one.

The step now also applies after eight time units without a final block while a quorum is connected. A witnessed block with the stepped time was rejected as
evidence, because one node that starts with a wrong clock can make one.

The test is `step_applies_soon_if_its_delay_stalls_finality`. The cost: a wrong step of a quorum takes effect if it coincides with such a stall.
