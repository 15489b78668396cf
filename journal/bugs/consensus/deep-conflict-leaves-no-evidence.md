# Conflicting chains of different heights left no evidence

A model tester of the operator's tools had two of four operators sign two chains, and restarted a node that was about 26 blocks ahead on one of them.
The three others accepted its proof, reported that they were catching up, and stalled. No node wrote `conflict-evidence`.

Only the higher node could prove the fork, and a start gave it 2k = 12 headers instead of 128. The lower nodes downloaded blocks that never attached.

- A starting node now keeps up to 128 of the headers that it replays. Directly after a restart from a lost quorum it still keeps 12, because it would
  otherwise reject more of the old voter set's certificates. The test is `restarted_node_proves_a_conflict_with_its_stored_headers`.
  It still failed with this change alone, because nobody asks an observer for headers. A node now also compares each peer's final block with all kept headers.
- That alone is not enough, because the replay begins at the last snapshot. A node whose download does not extend its last final block now pairs its own certificate
  with the next downloaded one. It verifies that evidence like a peer's, so it halts only on two valid certificates. The tests are
  `lower_node_proves_a_conflict_with_downloaded_blocks` and `downloaded_fork_with_invalid_certificates_halts_no_voter`.

No format changed. These cases remain if the higher node lacks the headers. No fix was attempted for them.

- The lower node takes a snapshot, because the blocks are pruned or it is over 1,024 blocks behind. It then moves to the higher chain without evidence.
  The expected-failure test is `conflict_with_pruned_blocks_is_proven`. A fix needs a new request for a proof that the snapshot descends from the node's last final block.
- By the code, and not reproduced: the next certificate lies beyond the first response of 2 MiB, or the lower node has restarted since its last final block ended a voter set.
  The lower node then still stalls. A higher node that no longer compares certificates of the evidence's voter set keeps running.
