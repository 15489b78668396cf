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

## Decoding and small files

The first version missed the decoding target without AVX-512, at 1.2x to 1.6x, and on files of 1 KiB, at 1.1x. Portable
encoding fell to 0.97x on a loaded host. The figures below are the best of 101 samples of 32 KiB at a load average near
40, against the peer's best in the same process. Medians were useless there, because preemption hits the peer's longer
samples more often.

| change | case | before | after |
| --- | --- | --- | --- |
| sign and feedback in the kernel's registers | decode, AVX2 | 1.16x | 1.92x |
| | decode, AVX-512 F | 1.85x | 2.73x |
| | decode, IFMA | 2.57x | 3.33x |
| | decode, portable | 1.27x | 1.28x |
| decode in place from the last word, without a copy | decode, AVX2 | 1.9x | 2.0x to 2.2x |
| keys and leaves hashed across files | IFMA, 1 KiB files relative to large ones, decode | 33% | 85% |
| | the same, encode | 82% | 100% |
| portable squaring with fewer carry chains | encode | 1.43x | 1.73x |
| | decode | 1.28x | 1.4x |

- Decoding no longer propagates any rare carry. One test of the lowest limb of a word and of its square covers the values
  above the prime, the borrow of the negation and the carry of the last fold. It fails for one word in 2^31, and that
  vector is then decoded by the exact scalar code.
- `H(copy_key, salt)` has a key for each file and a 32-byte input, and the `blake3` crate can batch neither. It is now a
  loop over 16 lanes that the compiler vectorizes for each kernel, tested against the crate. The other two steps use the
  crate's batch function, so `SealKey` holds the ids and not their hash.

Scalar squarings, in ns for each word, best of 300:

| variant | encode | decode |
| --- | --- | --- |
| row by row, doubled by shifts | 9.5 | 12.6 |
| non-overlapping products in one chain, doubled by `adc` | 8.9 | 11.7 |
| the same, with the mixed products added twice (kept) | 7.4 | 10.4 |
| the same with x86's `_addcarry_u64` | 7.3 | 9.6 |
| input negated to 255 bits and doubled before multiplying | 8.3 | 10.9 |

What failed, for decoding with AVX2, whose plain loop had 1.9x:

| variant | against the peer |
| --- | --- |
| separate loops to unpack, square and pack, for shorter dependency chains | 1.8x to 1.9x |
| scalar assembly with `mulx`, `adcx` and `adox` | 1.6x |
| the portable code compiled with BMI2 | 1.5x |
| one vector and 1, 2 or 4 such scalar words in turn, to use the integer pipes too | 1.5x to 2.0x |

So the guess of a latency limit was wrong. The time follows the instruction count: about 75 for a word with AVX2, of which
16 are multiplications. The peer takes 14 ns for a word and the portable squaring alone takes 7.4, so portable code cannot
reach twice the peer's ADX assembly. No CPU that runs that assembly normally selects the portable kernel. Against the
peer's C code, which it uses on other architectures, the portable kernel has 1.8x to 2.2x for encoding and 3.4x to 3.7x for
decoding on this machine.

## Further measurements

| kernel | needs | encode, MB/s | against the peer | decode, MB/s | against the peer | the same on 1 KiB files |
| --- | --- | --- | --- | --- | --- | --- |
| `avx512-ifma` | AVX-512 F, DQ and IFMA | 93 | 8.0x to 11.4x | 5,700 | 4.3x to 4.9x | 3.1x to 3.3x |
| `avx512` | AVX-512 F | 46 | 3.9x to 5.6x | 4,800 | 3.6x to 4.0x | 2.7x to 2.9x |
| `avx2` | AVX2 | 22 | 1.8x to 2.8x | 3,100 | 2.1x to 2.6x | 1.7x to 1.9x |
| `portable` | any CPU | 12 | 1.1x to 1.7x | 1,800 | 1.4x to 1.5x | 1.1x to 1.2x |
| peer: the `sloth256-189` crate | ADX | 8.3 | | 1,200 | | |

Measured on version 1, in three runs of `cargo bench -p zinvault-seal --bench peer` on one core of an AMD EPYC virtual machine, at one
round, with key derivation and leaf hashes included. Rates are medians, and ratios vary with the host's load. Files of
1 KiB encode within 4% of large ones. Four rounds take nearly four times as long, and verifying a chunk proof at four
rounds takes 10 µs.

The targets are 8x for encoding with IFMA, 1x without it, and 2x for decoding. Decoding misses its target on the portable
kernel, and with AVX2 on files of 1 KiB.
