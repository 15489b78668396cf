# The chain store is plain files

## Problem

A voter must have its blocks and round state on disk before each signature. A node must serve within 10 s of a crash,
start on a full disk, and keep at most 64 bytes for each file for good, of which the file index takes 16.

## Options

| option | outcome |
| --- | --- |
| redb | Not built. By its documentation, a quick open after a crash needs two-phase commits, and an I/O error needs a reopen. Every key here is a height or a set id, so a B-tree gains nothing. |
| a journal, segment files, and fixed slots for headers | Chosen. Pruning deletes whole files. |

A vote costs at most three syncs: final blocks, journal, signing mark. Queued votes share them. Headers are synced only
with a snapshot, because a restart writes them again from the blocks.

## Results

Measured on real processes with `cargo bench -p zinvault --bench scale` in the dev profile, on 8 overloaded cores: 600
voters, 40,000 volumes, 100,000 blocks, one serving peer behind a 200 ms link.

| figure | value |
| --- | --- |
| restart from a 38 MB snapshot and 63 blocks | 3.9 s |
| empty disk to synced | 24 s |
| empty disk to all headers and proofs | 235 s |
| lasting bytes for each file at 2,000 uploads a minute | 13.2 |

Of those bytes, 11 are the finality proofs, which repeat the voter set every 24 blocks. The backfill fetches one 2 MiB
response at a time, which was left alone because voting does not wait for it.

## A wrong guess

One test gave a node an empty disk, an old disk and no mark in a row, and the node then never voted. It looked like a
liveness bug in finality. The certificate had only three voter indices: the node's founding copies had been replaced, and
its weight had lapsed at the handover. The faults now have separate networks with a long grace period, and `/v1/status`
shows `voter_weight`.
