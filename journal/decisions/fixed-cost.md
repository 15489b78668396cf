# The cost of following the chain, with faster finality

## Problem

At the peak, 1,000 real nodes of fe01e26 used 0.29 core each: 0.133 on the engine's thread, half of it for signatures, and 0.087 for the connections. The
[near mesh](near-mesh.md) runs a finality round for every block, 2.4 a second instead of 1.5, and a voter checks at least 1,252 signatures in each. The limit is 0.4 core.

## Counts

The mean node at full size and peak load, simulated with the mesh and before the changes below but the first:

| messages sent and received | received | signatures | batches | cores in the model |
| --- | --- | --- | --- | --- |
| 1,100 a second | 26 Mbit/s | 4,000 a second | 277 a second | 0.24 |

The simulator of fe01e26 gave 15 Mbit/s and 0.17 core, with 163 batches a second. It charges no signatures for a batch that gossip brings first.

## Changes

| change | gain by itself |
| --- | --- |
| An observer checks only those signatures of a gossiped lock quorum that its mesh peer's quorum lacked | About 340 of 900 a round (calculated) |
| Decompressed keys are cached | 27 to 20 us a signature in a batch of 16, and 20 to 15 us in one of 450 (measured) |
| A voter checks only as many votes as the step needs | 10% of all signatures with 120 voters (simulated), and more on a node that lags |
| Floods wake the engine only when an exchange is due, and deals and seals are checked against the tip only if they miss a block | Together with longer exchanges under lag: 13% of both threads' CPU and 30% of the engine's wake-ups, on 16 real nodes on starved cores. Not measured singly |

The cache needed the batch equation in this project's own code, because the library takes only encoded keys. Tests compare it with the library's single check, also for
points of small order and their non-canonical encodings. A single signature gains nothing from the cache, and still takes the library.

1,000 real nodes with the mesh and the first two changes (145bd81) used 0.34 core each: 0.173 for the engine and 0.085 for the connections.

## Tried and not kept

| option | outcome |
| --- | --- |
| Exchanges further apart by the whole queue delay | On the same starved cores, block to final rose from 0.38 to 0.52 s. It is now half |
| Verification on other threads | Not built. A vote is forwarded only once it is verified, so each hop would gain two wake-ups, and a task switch is already the largest entry of the engine's profile. It saves no CPU |
| Aggregators skip their rows while the mesh works | Not built. It would save 5 Mbit/s but few signatures (calculated), and an isolated voter would lose its rounds |

## What stands in the way

Signatures. `curve25519-dalek` has an AVX-512 IFMA backend, chosen at run time, which is compiled only with `--cfg curve25519_dalek_backend="avx512"`, which `.cargo/config.toml` sets. With the cache, it
takes 13 us instead of 20 in a batch of 16, 10 instead of 15 in one of 450, and 29 instead of 46 alone (measured). Beyond that, only fewer signatures help: aggregates, or fewer voters in a round.
