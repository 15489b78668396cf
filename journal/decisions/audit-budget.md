# A budget for audit answers

## The problem

Every node receives, verifies and keeps every answer. An audit covers a 24th of an operator's copies, which is 94 volumes in an archive of
400,000. Each cost 8 samples and 4 hits of 2.5 KB: 41 GB a day. The target was 10 GB, or three proofs a volume, with each copy audited as often as before.

## Options

| Option | Result |
| --- | --- |
| Audit a quarter as many volumes | A missing copy is found four times later, and sealing a range again for each audit becomes cheaper than the disk |
| Scan a few volumes, and take one sample of the others | The same for sealing again, since a sample needs only one chunk |
| Hits without their paths to the deal and the file | 1.7 KB each, so still 10 GB without any sample, and a new record |
| One obligation over all volumes | One damaged volume fails all |
| Two hits a volume, and 64 samples for the whole audit (chosen) | The same ranges, records and reads |

The first four were rejected on paper. The estimate (m - 1) / u has an infinite variance below three hits, which is why each range had two extra
ones. A range with fewer than ten now uses 2 - (n + 1) u / m. Its mean is one for an intact range, and 2 - 1/p for a holder that keeps the part p,
which is never above p. It is linear in u, so the ranges' hits add up as if they were one scan.

Its lower tail is heavier. With 128 hits an honest operator would fall below 87% about once in five years of 600 (calculated), so such an audit has 160.
The tests simulate the worst shape, 80 volumes with two hits each. Ranges with withheld chunks keep ten hits, because the bound on their
estimate would bias the new one.

## Result

The `aged` benchmark opens one audit of each of 600 operators and encodes the answers with paths of full length: 9.3 GB a day for 1.37 million audited
copies. The 41 GB of version 4 were calculated. A test shows that both versions scan the same number of chunks.

The cost is in the samples. A holder that lacks a small part of a copy and cannot get the plaintext now meets 64 samples an hour instead of 752. Its
co-holders' spot checks draw about 140,000 in that hour.
