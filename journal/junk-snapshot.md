# A peer can send a joining node junk (open)

Found by a review of the transport.

- **Symptom.** The node downloads up to the accepted length of a snapshot before it bans the peer.
- **Cause.** The state root does not cover parts that can be verified one at a time.
- **Fix.** None. An encoding with each Merkle branch before its entries was designed, and not built. It would cover the three maps but not the rest of the state, and a peer could still waste the same time by sending valid parts and withholding the last.
- **Test.** `download_ends_at_the_first_invalid_part` is expected to fail.
- **Cost.** None.
