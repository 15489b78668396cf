# A peer could flood gossip control messages, and fill the handshake slots

A review of the transport found both. The rate limit saw only the messages that gossipsub delivers, and it delivers no control message. Handshake slots were
shared by source address, so some dozens of addresses held them all.

The multiplexer now follows the length prefixes of an inbound gossip stream, charges each frame like a message, and stops reading while the peer is over four times its rate.
At the rate itself, a flood of messages was slowed but no longer banned.
A second pool of handshake slots serves only addresses that the ledger gives an operator or that one has used. The tests are
`flood_of_control_frames_pauses_only_a_gossip_stream` and `silent_connections_of_many_addresses_leave_handshakes_for_operators`. The cost is twice as many pending handshakes.

The same review noted that a peer can send a joining node junk up to the accepted length of a snapshot. That length is bounded, and the peer is then banned.
Refusing junk earlier needs a state root over parts that can be verified one at a time, which the state's encoding does not have.
A new encoding with each Merkle branch before its entries was designed, and not built. It would cover the three maps but not the rest of the state, and a peer could still
waste the same time by sending valid parts and withholding the last. `download_ends_at_the_first_invalid_part` is expected to fail.
