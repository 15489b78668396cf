# Fixity audits of directories

## Problem

An archivist must show each year that every file of a collection is intact. `audit` took one file id, and sampled 64 chunks. A shell loop over it checked 15 files a second,
and left no report. The targets were 500 small files a second, less than 256 MiB, and a run that survives an interruption.

## Decision

One process audits many files at once and reads the catalog as it goes. `--full` reads each holder's whole copy. In a manual check, one flipped byte passed `--samples 1` and failed `--full`.

Results are appended to `FILE.partial`, and the CSV, JSON or PREMIS report is written from that file at the end. So the three formats share one way to resume, and no result stays in memory.
A run over 20,000 files that was killed with SIGKILL and started again gave 20,000 distinct rows.

## Memory

Directories of equal files stayed under the limit, but a mix did not. A pooled HTTP connection keeps the largest read buffer that it ever needed, and in a mix every connection
soon carries a long response. Short reads now use a second pool, whose buffers are limited to 32 KiB.

| 12,000 files, 6% of them of 600 KB; five operators, links of 0 to 200 ms, four loaded cores | time | peak memory |
| --- | --- | --- |
| one pool, one run | 17.9 s | 255 MiB |
| two pools | 13.3 to 13.9 s | 136 to 154 MiB |

## What stands in the way

- A holder that accepts connections and never answers costs a timeout for each of its files. With one frozen, about 128 of its files were checked a second.
- A report is not signed. The holders' proofs are not kept, so a third party must repeat the audit.
- One PREMIS report was validated by hand against the 3.0 schema. The schema is not in the repository, and the tests check only the structure.

## Further measurements

`scripts/measure-client.sh fixity 10000` measures `audit DIRECTORY --full --report FILE`, which reads three copies. These are runs of the release build, with the client and the network on four loaded cores.
The targets are 500 small files a second and 256 MiB.

| files | network | time | peak memory |
| --- | --- | --- | --- |
| 20,000 of 2 KiB | five operators, links of 0 to 200 ms | 14.8 s: 1,350 a second | 96 MiB |
| 12,000 small ones, 6% of them of 600 KB | the same | 13.3 to 13.9 s | 136 to 154 MiB |
| 1,000 of 280 KB | four operators, no link delay, before the second connection pool | 4.1 s | 220 MiB |
| 1 GiB in all | the same | 2.8 s | 117 MiB |
