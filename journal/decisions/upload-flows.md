# A filing beside its own account's migration

## Problem

The window and the gateway's limits were fair between accounts, but an office files and migrates with one. Its filing joined the end of up to 4,096 unsent uploads, or was
refused with them. That limit is a count, so it allowed minutes of backlog, and `Retry-After` was always 1.

## Options

A filing must pass without any setting, so the gateway has to tell it from what the request already has.

| signal | verdict |
| --- | --- |
| The request waits for its receipt | Every S3 migration waits too |
| Newest first, under a backlog | The migration's newest files pass as well, old ones starve, and the filing is still refused |
| The client's address | Lost behind a proxy |
| **`User-Agent` and top-level directory** | Built. A filing from the same program into the same directory is not told apart |

At most 16 files of an account pass at a time, so inventing flows gains it little against others.

A flow's wait is its unsent files divided by its recent rate. The first version counted bytes, and one 2 GB file among small ones gave a wait of many minutes,
although it has a lane of its own. The age of the oldest upload was rejected on paper: at three times the capacity, the last accepted one waits three times that limit.

## Result

Measured once each, with the estimate by bytes: seven operators on four busy cores with links of 100 Mbit/s, and one account that offers 190 files of 100 KB a second for 40 s, about twice the capacity. A filing follows every 2 s.

| | fe01e26's gateway | now |
| --- | --- | --- |
| unsent uploads at the end | 4,096 | 1,264 |
| the account's 15 filings | 4 refused; the others 25 to 92 s | 3.0 to 9.6 s, median 6.4 s |
| another account's 15 filings | 3.6 to 8.3 s, median 4.9 s | 2.5 to 9.0 s, median 5.6 s |
| `Retry-After` | 1 | 5 to 9 |

Holders still refuse a busy account as a whole, and a filing shares its volume's sealing queue with the migration. An earlier run at 120 files a second had one filing of 19 s.
