# A conditional upload got 503 after one failed read of the catalog

`replaces_is_checked_during_an_outage` failed in 14 of 24 concurrent runs, at its first upload. A new network has no final block
for a moment after it is ready, so the catalog was unreadable, and the gateway tried only once although it allows ten seconds.

It now retries for those ten seconds. The cost is that the `503` of a real outage always takes that long.
