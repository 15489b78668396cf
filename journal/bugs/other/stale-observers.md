# Two stale observers counted each other as synced

[Catching up](../../decisions/catch-up.md) left this open. A node was synced after 20 s with any peer, and only a signing mark bounded how
old its state could be. A node without weight that has heard no voter now also needs a final block of the last 12 time units.
During a stall, an observer that restarts and reaches only observers therefore answers 503.

Test: `stale_observer_is_not_synced_by_another_observer`.
