# A peer could flood gossip control messages

Found by a review of the transport.

- **Symptom.** They had no limit.
- **Cause.** The rate limit saw only the messages that gossipsub delivers, and it delivers no control message.
- **Fix.** The multiplexer follows the length prefixes of an inbound gossip stream, charges each frame like a message, and stops reading while the peer is over four times its rate. At the rate itself, a flood of messages was slowed but no longer banned.
- **Test.** `flood_of_control_frames_pauses_only_a_gossip_stream`.
- **Cost.** None.
