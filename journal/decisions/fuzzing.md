# Fuzzing and floods

## Problem

Decoders had only seeded tests that alter a few bytes, and nothing tested that a flooding peer cannot delay a node.

## Fuzzing decisions

Only the chosen options were built.

| question | choice | rejected option, and why |
| --- | --- | --- |
| Executables | One, with six tables of cases | One for each type: over fifty links and corpora, although most types share their decoders. |
| Signatures | `ledger` takes them as valid, and `engine` accepts any vote of one voter. | Real checks: every mutation would end there, but an attacker has keys. Accepting all votes: a forged quorum may finalize anything, so there would be no invariant. |
| Checksums of stored frames | A flag in the input repairs them. | `cfg(fuzzing)` in the store: the test that damage is detected would be lost. |
| Private decoders | Their source files are compiled into the fuzzer. | Exporting them: a wider API, and libp2p in the build. |

## Fuzzing results

Measured on one core each of an overloaded 8-core machine, with overflow checks and no sanitizer.

| target | seconds | inputs | covered edges | failures |
| --- | --- | --- | --- | --- |
| `decode` | 180 | 3,552,067 | 11,583 | 0 |
| `peer` | 120 | 5,268,229 | 2,805 | 0 |
| `verify` | 180 | 4,780,497 | 7,232 | 0 |
| `ledger` | 240 | 2,463,973 | 7,733 | 0 |
| `engine` | 360 | 105,904 | 13,073 | 0 |
| `store`, after the last fix | 300, on two cores | 773,559 | 10,798 | 0 |

Earlier `store` runs found six defects, which are fixed. No peer could trigger them,
and the last five need a forged checksum:

- `build_history_path` overflowed for an absurd anchor height. The node passes only its own final height.
- An inflated file size in a replica log made an outboard read allocate 6 GB.
- A gap between the deals of a replica log overflowed a subtraction.
- So did a bucket table in the index's manifest that does not ascend.
- A huge pack index in a replica log overflowed its byte offset.
- So did a huge entry count in the index's manifest. It is now compared with the run's file length.

Those five appeared one by one in consecutive runs, so longer runs are likely to find more.

To see whether the targets can fail, one check was removed for each. The limit was 70 s from the seeds alone.

| removed check | target | found after |
| --- | --- | --- |
| The deal proof of a receipt | `verify` | 1 s |
| The balance of a withdrawal | `ledger` | a seed |
| The length limit of a network frame | `peer` | 300 inputs, as an allocation of 235 MB |
| A stored frame's checksum | `store` | 1 s |
| `..` in a manifest path | `decode` | missed; 1 s with a seed whose names contain dots |
| The range of a vote's voter index | `engine` | missed; 15 s with the second case |

Coverage gives no hint towards a comparison that is absent, so such a seed must be one edit away. The first engine
inputs were mostly the steps that lead up to a message, and the limit of 128 steps cut them off before the handover. The
scripts are now shorter, an assertion checks that they pass the handover, and a second case names its script by an index.

## Floods

In `flooding_peer`, 17 identities connect to one of four operators: ten send junk, one on each topic and protocol and in
direct messages, and seven send valid messages that cause no ban. Measured in the dev profile on the same machine: the
node received 49,929 messages and 133,196 requests in 10.1 s, banned all ten, added 10 blocks, and grew from 29 to 55 MiB.
The senders share the machine, so their rate falls with the node's.

The tests found two defects:

- Gossipsub 0.50.1 compares `max_transmit_size` with its whole read buffer, which includes the start of the next message.
  A valid message of the maximum length, followed by another, closed the inbound stream. That link then delivered no
  gossip for the remaining 30 s of the test, while heartbeats kept it open. The limit now has a margin of 32 KiB.
  Gossipsub reports no event for a closed stream, so the multiplexer closes the connection (gossip-recovery.md).
- Junk on the index protocol did not count towards a ban.
