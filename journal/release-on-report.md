# Release on a report (prototype)

## Problem

The [probes](silent-and-slow-holders.md) notice a frozen holder in about a second, but the deals that its volume has already recorded wait for the
[release](release.md), 15 s later. They set the p99 of a fault's onset. Freeing them sooner needs a ledger rule, so a protocol version.

## Prototype

[version-5-failures.patch](version-5-failures.patch) applies to commit 78a9eeb. It has no version gate and no tests. `EXPERIMENT` selects its variants:

- `release=1`: the reports that close a volume also release its unsaved deals, and the volume takes no further batch.
- `fast_report=1`: a silent holder is reported after 1 s and one new block, instead of 3 s and a newly final block.
- `standby_cut=15`: a standby lapses after 1 s instead of 2.5 s.

## Results

Simulated: 100 operators, links of 0 to 200 ms, 20,000 uploads a minute, three seeds. The p99 without a fault is 5.9 s. Seconds, for the uploads from 10 s
before the freeze to 20 s after it.

| | 10% frozen: p99; slowest | 20% frozen: p99; slowest |
| --- | --- | --- |
| version 4 | 9.8 to 22.1; 23.8 to 25.3 | 24.0 to 27.2; 26.8 to 28.6 |
| `release` | 9.1 to 12.3; 13.6 to 16.3 | 10.7 to 12.0; 16.0 to 20.2 |
| all three | 8.2 to 9.2; 10.9 to 12.4 | 9.5 to 11.2; 11.2 to 14.4 |

**Without faults**, 60 operators closed no volume in five simulated minutes, on ordinary and on slow links, also with `fast_report`. That bounds the rate only to under about 40 an hour.

**In an overload** the prototype hurts, since a false report now moves deals. With half the needed CPU, the p99 was 18.3 s with `release` and `fast_report`, and 12.5 s without (one seed,
before reports of slowness got their present threshold).

**A coalition** of 10 of 40 operators withheld its attestations and reported an honest holder in every volume that it shares with one (`report-mixed-volumes`). With volumes of
32 MiB, links of 0 to 2 s and 4,000 uploads a minute for ten minutes, for three seeds:

| | bytes in the coalition's own volumes | p99 at the end |
| --- | --- | --- |
| fair draws (calculated) | 1.2% | |
| version 4 | about 0 | 71 to 111 s |
| `release` | 1.3 to 3.4% | 51 to 101 s |

Version 4 probably charges the reporters twice, for the report and for the later release, and the prototype once. The gain stays under the 5.9% that
[release](release.md) found for another strategy, but these runs are half as long and have slower links. A coalition that only withholds its attestations gained nothing under either rule.

## Recommendation

Adopt `release`, and keep both charges. Adopt the two shorter timeouts only after an overload causes no reports with them. Nothing here ran on real processes.
