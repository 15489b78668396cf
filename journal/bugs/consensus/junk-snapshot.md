# A peer could send a joining node gigabytes of junk

Found by a review of the transport.

- **Symptom.** The node held up to the accepted length of a snapshot in memory, 1 GiB to 22 GiB, before it rejected a byte.
- **Cause.** The peer claimed the length, and nothing could be verified before the last part.
- **Fix.** In version 4 the state root commits to the length of the state's encoding, and the first part proves it. The node requests four parts until it has that proof.
- **Test.** `download_with_an_inflated_length_ends_at_the_first_part`.
- **Cost.** 8 bytes of memory in each node of the state's tries, and about 1 KB in a snapshot.

## Still open

A peer can send junk of the true length after a valid first part. An encoding with each Merkle branch before its entries would end that download early, but would gain nothing:
the peer could send valid parts and withhold the last, and other peers have snapshots of other heights. `download_ends_at_the_first_invalid_part` is expected to fail.
