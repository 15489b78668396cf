# A holder that had missed an order served the file

Known from the first design, which only documented it for paused, halted and full nodes. A restarted holder also refused every read
while its only peer could not bring it up to date, and the catalog log served withheld entries unchecked.

A node took its own chain for all orders. Without a recent final block it now asks other operators first. They send the orders
with a finality proof, so a liar can withhold nothing, and the node serves all other files without being synced. An answer holds
for half a time unit, which `withhold` waits out. The first attempt asked peers of any release, which close the link for an unknown
protocol, so nodes ask only from protocol version 4 on.

One case has no fix. A holder that reaches nobody sees the same whether it is the last one up or is cut off from a new order,
and in the first case it must serve. `withhold` could send the proven order to holders that it reaches itself, which would narrow
this case but is not built. `holder_without_peers_withholds_the_file` is expected to fail.

Cost: a new peer protocol; one more round trip for a read on an idle chain; up to 6 s for a read from a lone holder; 5 s for `withhold`.

Test: `paused_holder_learns_the_order_before_it_serves_and_a_lone_holder_serves`.
