# Sealing kernels

## Problem

Repair at the target size needs 41 MB/s at four rounds from each operator. The `sloth256-189` crate's assembly seals
9.5 MB/s at one round, so that would take 17 cores. Any speed that honest operators leave unused is also a cheater's
advantage. The targets are 8 times that crate with AVX-512 IFMA, 1 to 2 times without it, and 2 times for decoding.

All figures are measured on a shared 8-core AMD EPYC (Zen 5) virtual machine, one core and one round, unless marked.

## Design

A chunk is a chain of 32 square roots, each 253 squarings and 12 multiplications, with no parallelism inside. Every
kernel therefore encodes one word from each of 32 chunks at a time, and decodes the 32 words of one chunk at a time.
A kernel supplies only load, store, square and multiply. The addition chain, the choice of root, the values above the
prime and the chaining are shared.

| kernel | limbs | multiplier instructions per squaring |
| --- | --- | --- |
| IFMA | 5 x 52 bits, 8 lanes | 41 |
| AVX-512 F, AVX2 | 9 x 29 bits, 8 or 4 lanes | 63 |
| portable | 4 x 64 bits | 15 |

IFMA ignores the bits above 52, so that kernel adds carries upward without ever masking them off.

## Roofline

A loop of independent instructions gave 5.9 billion 512-bit IFMA and 5.7 billion 256-bit `vpmuludq` a second, which is
two a cycle at this machine's 2.9 GHz.

| kernel | limit from the multipliers (calculated) | best run | share |
| --- | --- | --- | --- |
| IFMA | 136 MB/s | 103.6 MB/s | 76% |
| AVX2 | 42 MB/s | 26.3 MB/s | 62% |

In a profile, the shared scalar code takes about 4% of the IFMA path and the leaf hashes about 3%. The rest of the gap
is probably additions and shifts that occupy the multipliers' pipes; this was not confirmed with counters. AVX2 has 16
registers for 9 limbs, and a quarter of its first version's loop was stack traffic.

## Each change by itself

Separate runs were useless: the same binary gave 72 and 92 MB/s within a minute while the peer stayed at 9.2. The peer
waits on latency and these kernels on throughput, so a busy sibling hardware thread would explain it. The variants below
were therefore compiled into one binary and sampled in turn. The columns are three such runs, in MB/s.

| variant | run 1 | run 2 | run 3, loaded | kept |
| --- | --- | --- | --- | --- |
| peer | 9.6 | 9.5 | 9.4 | |
| IFMA, one vector | 40.8 | 40.6 | 39.5 | |
| IFMA, four vectors interleaved | 99.7 | 96.8 | 73.1 | |
| IFMA, one vector, top limb folded first | 53.9 | 54.2 | 51.3 | |
| IFMA, two vectors, top limb folded first | 94.2 | 97.0 | 76.7 | |
| IFMA, four vectors, top limb folded first | 103.0 | 103.6 | 75.1 | yes |
| AVX2, two vectors, `_mm256_mul_epu32` | 22.1 | 22.1 | 13.8 | |
| AVX2, one vector, `vpmuludq` as inline assembly | 20.0 | 20.3 | 16.9 | |
| AVX2, two vectors, inline assembly | 26.3 | 26.2 | 16.7 | yes |
| AVX2, four vectors, inline assembly | 25.1 | 26.3 | 16.4 | |
| portable, two chains | 11.4 | 11.6 | 8.9 | |
| portable, four chains | 12.5 | 13.2 | 9.1 | yes |
| portable, two chains, doubling by `adc` instead of shifts | 10.4 | 10.1 | 7.9 | |
| the same compiled with BMI2 and ADX | 12.2 | 12.1 | 9.7 | |

- Interleaving is the main gain, 2.4 times: one IFMA squaring is about 70 cycles of latency for 20 cycles of multiplier time.
- Folding the top limb first lets the two carry chains overlap. It gains 33% on one vector, but only 3 to 7% on four.
- With the intrinsic, LLVM emitted 71 multiplications and 10 extra shifts for a squaring that has 63. One line of
  assembly gains 19%.
- Doubling by `adc` was a wrong guess: it lost 10%.
- A scalar BMI2 and ADX kernel was the expected choice for x86 without IFMA. It reaches half of AVX2, which nearly every
  CPU with those extensions also has, so it is not shipped.
- Telling a square from a non-square by parity, not by comparing 32 bytes, took the shared code from 5.0% to 3.6% of the
  benchmark's profile.

## Results against the targets

| target | range over all runs of the kept kernels |
| --- | --- |
| IFMA encode, 8x | 8.0x to 11.3x |
| encode without IFMA, 1x to 2x | AVX-512 F 4.0x to 5.6x; AVX2 1.8x to 2.8x; portable 0.97x to 1.4x |
| decode, 2x | IFMA 2.6x to 3.2x; AVX-512 F 1.9x to 2.5x; AVX2 and portable 1.2x to 1.6x, a miss |
| 8 threads, 7x | 7.0x and 8.0x with other work running; 2.0x at a load average of 30 |

Decoding files of 1 KiB is bound by their three unbatched key-derivation compressions, at 1.1x to 1.2x. A read of such a
file costs far more in HTTP, so this was left alone.
