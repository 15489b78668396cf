# Ten seconds of a wrong time source stopped the chain for a day

A model tester of consensus and the ledger set five of seven clocks a day ahead for ten seconds. A block with that time became final, and no child
was due before the next day.

The engine now delays a forward step of over two minutes by 360 time units, and continues on the monotonic clock. It applies the step earlier
if a final block shows that its own time is behind. Refusing to sign during the delay was rejected, because it would pause finality.

The tests are in `engine/tests/clock_steps.rs`. The cost: if the step is right and all nodes make it, as after the suspension of a whole local network,
uploads wait for the delay or for a restart of the nodes.

It stays open for a quorum that starts with wrong clocks or keeps them beyond the delay. Those nodes cannot tell the error from a long outage, and a
repair needs a ledger whose timestamps may fall. `chain_resumes_after_a_quorum_has_started_with_clocks_a_day_ahead` is expected to fail.
