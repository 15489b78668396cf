# Recovery from failed gossip streams

Five operators on an overloaded machine halted, and gossipsub logged "maximum number of outbound substream attempts has
been exceeded". The logs were not kept. Gossipsub 0.50.1 has three ways to stop on a connection that stays open:

- It disables its handler for good at the fifth stream attempt. A negotiation that takes over 10 s counts as one.
- After an undecodable or oversized RPC the receiver drops its stream. Yamux sends no reset, so the sender blocks.
- It sends subscriptions only for a peer's first connection. A peer that reconnects before the old connection has closed
  on the other side never learns them, and publishes nothing to that side.

A size limit was the first guess. Blocks, batches and control RPCs are within the limits, and a violation blocks the
sender instead of using up attempts. Yamux's stream limit closes the whole connection. Negotiation timeouts remain as
the likely trigger; the halt was not reproduced.

| option | result |
| --- | --- |
| a longer negotiation timeout, or more attempts | Not built. Gossipsub has no setting for either, and it covers one case. |
| a wrapper around gossipsub's handler | Not built. The state of the inbound stream is private. |
| the multiplexer closes the connection when any stream is dropped | Chosen. All other streams already had this rule. |

Subscriptions are also sent again whenever one of several connections to a peer closes.

The cost: a later release cannot probe for a new libp2p protocol, since the refused stream closes the connection.
