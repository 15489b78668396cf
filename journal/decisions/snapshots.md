# Snapshots of a ten-year archive

## Problem

The state grows by about 1.1 KB a volume, and the average load adds 400,000 volumes a year (calculated). A download was limited to
1 GiB and decoding to 2 GiB, so joins would fail after two years and restarts after four. Each snapshot was also built whole in
memory, and a download was copied once more before decoding.

## What changed

- Writing and loading stream through small buffers. The bytes are the same, so released snapshots load. Every 4 MiB are synced,
  so that a vote's sync never queues behind gigabytes.
- A download frees each part as it decodes it.
- The interval grows with the number of volumes. At 640 s, a snapshot of 4.6 GB would write 620 GB a day.
- A replaced snapshot stays readable while peers download it.

## Bounding an unverified download

The limit had a purpose: a peer claims the length, and nothing can be verified before the last byte.

| option | verdict |
| --- | --- |
| A higher constant | Still a limit, and one peer could exhaust a small network's memory. |
| Parts with proofs against the state root | Best, and parts could come from several peers. It needs a second format and protocol beside the released ones. Not built. |
| Above 1 GiB, accept up to twice the median of the peers' claims | Built first, and wrong: peer identities are free, so a few could claim any length, or veto every long snapshot. |
| Double the limit after four longer offers, up to a bound from the block's certified age | Chosen. The bound grows five times as fast as the state at the average load: 22 GiB after ten years. |

## Still open

The state must fit in memory. A node that started from a snapshot of 400,000 volumes peaked at 1.3 GiB (measured once), which
extrapolates to 14 GB after ten years. Restart and join times at that size are not measured. A joining node decodes on its engine's
thread, before it votes.

## A wrong figure

The ledger benchmark reported a snapshot of 177 MB for 40,000 volumes. All its blocks had one producer, so ledger time stood
still and no deal id ever expired. It now alternates between three.
