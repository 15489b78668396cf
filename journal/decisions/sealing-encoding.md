# The sealing encoding

## Problem

A copy must be bound to one operator and one deal, cost real work to make, and decode fast enough to serve reads at
400 MB/s. Its chunks' hashes are lottery tickets, so any freedom in the encoding is a nonce that an operator can grind.
A node without the file must check a ticket in under 1 ms.

## Options

Figures for other systems are from their published descriptions. Only the Sloth rows were measured, on one core of an
AMD EPYC (Zen 5).

| encoding | encode | decode | why not |
| --- | --- | --- | --- |
| EPoW's nonce search: find a hash that ends in the data's bits | about 256 hashes a byte | one hash a byte | Every matching nonce is a valid encoding, and proving that one is the first costs as much as encoding. The copy also grows. |
| Filecoin's stacked graphs | hours for 32 GiB | about the same | No quick reads, no small appends, and a proof needs a SNARK. |
| Arweave's RandomX mask | 59 ms for 256 KiB | the same | Symmetric: each read and each ticket check repeats the work. |
| Sloth with a 2,048-bit prime | not measured | not measured | A wider gap between the directions, but about 64 times the encoding cost and 8 times the decoding cost a byte (calculated). Repair could not meet its deadline. |
| The `sloth256-189` crate | 9.5 MB/s | 1.3 GB/s | 4 KiB pieces, one at a time. It fails on a word at or above the prime after overwriting the buffer. |
| Sloth over the same prime, 1 KiB chunks, total (chosen) | 94 MB/s | 4.0 GB/s | |

One round equals the first 1,024 bytes of that crate's piece, and a test checks it against the crate. Another checks
all kernels against big-integer arithmetic on about 4,700 values near 0, near the prime and near powers of two. Keyed
inputs reach those carries with odds around 2^-50, so round trips on random data say nothing about them.

## Decisions

- **Values at or above the prime map to themselves.** Refusing them would make decoding partial. Reducing them would
  give 189 words a second encoding.
- **The key includes the file id.** Otherwise a client who is also an operator could pick sealed bytes that compress,
  decode them, and upload the result.
- **The salt enters both the chunk key and the leaf.** In the leaf alone, a stored chunk would be a fresh ticket under
  every challenge for one hash.
- **Padding must be zero.** The file id does not cover it, so a one-byte file would otherwise carry 1,023 bytes of nonce.
- **The leaf is BLAKE3 keyed with the salt.** Hashing salt and chunk together makes 1,056 bytes, which is two BLAKE3
  chunks and a parent. As a key, the salt costs nothing, and 16 leaves hash in one vector call.
- **Verified plaintext uses `blake3::hazmat`, not `bao-tree`.** Tickets need the path of one 1 KiB chunk from an outboard
  that stops at 16 KiB, and reads need segments that verify alone, so that a reader can change holders at any point.
  Both are the same subtree check. `bao-tree` was not timed, because it has little room to win: on 1 MiB, plain BLAKE3 ran at
  6.5 GB/s, verifying a segment at 6.7 GB/s and building the outboard at 5.5 GB/s (measured). With SHA-256 in the same
  pass, hashing an upload runs at 1.1 GB/s, so SHA-256 is that stage's limit.

## Known weakness

The work is a cost, not a delay. Chunks are independent, and Supranational projected 7 GB/s for this prime on one
GPU. With one round, an operator can also drop words and rebuild them from the plaintext and the word before; further
rounds chain every word to the whole chunk. Audits therefore rest on resealing costing more than storing, and the
lottery gives nothing for speed.
