# A node's memory after a burst

## Problem

Five operators had 10 to 13 MiB of anonymous memory each, about 100 MiB after 20 s at 4,000 files of 280 KB a minute, and 50 to 55 MiB 140 s later. After a second burst they returned to 49 to 60 MiB, so it does not accumulate.

## Cause

`heaptrack` showed a peak of 81 MB, and 14 MB in use 70 s after a burst, in no item above 1.5 MB. The other nodes then had 50 to 55 MiB. The rest is free memory in glibc's four arenas that `malloc_trim` does not return.

## Options

| option | anonymous memory 70 s after a burst, one run each | verdict |
| --- | --- | --- |
| **Four arenas, and `malloc_trim` every 30 s** | 36 to 54 MiB | Kept |
| Also `MALLOC_TRIM_THRESHOLD_` of 2 MiB and `MALLOC_MMAP_THRESHOLD_` of 16 MiB | 30 to 37 MiB | Not adopted. It saves about 12 MiB, and its page faults under a full load were not measured |
