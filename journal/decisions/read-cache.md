# The gateway's read cache

## Problem

Every read went to a holder, also a `304` or `HEAD`. With links of 0 to 200 ms a gateway served 2,650 reads a second: 1,024 permits divided
by 0.38 s, with three quarters of its cores idle. For one popular file the holders sent as many bytes as the gateway did.

A cache is easy, since a file id fixes the bytes. The difficulty is what it could hide: a withholding order, an expiry, and a lost file.

## Decision

`ReadCache` is a separate object in front of `Client`. Status, audit, renewal and the read-back of a repeated upload call `Client`, so they
cannot reach the cache. `Cache-Control: no-cache` gives HTTP clients the same, and the fault runner and the tests send it.

### Orders

| option | verdict |
| --- | --- |
| Prove each file's orders on each hit | One round trip for every read. |
| Keep each file's proof for 2 s | In a Zipf load most files are read less often than that, so the p99 is a round trip. |
| Copy all orders to the gateway | Needs a new route, and memory that grows with the ledger. |
| **Keep one proof of the hash of all withheld files** | Chosen. Every `OrderProof` already has that hash. A file that was absent under it stays absent while it is unchanged, so one empty request renews every file. |

The lease counts from the request, not from the response. It is 2 s, or half a time unit if that is less, because that is how long `withhold` waits
before it returns. After any file is withheld or reinstated, the renewals prove the cached files again, 2,048 at a time. A file with any withheld
deal is never a hit, even for its owner.

Renewals run only for 15 s after a read. Uploads do not start them: 9,000 gateways that each upload twice a minute would otherwise send
9,000 requests a second forever.

A proof is as recent as for any other read of the state. If the nearest node and all three followed nodes are cut off together and still report
that they are synced, they renew the lease with an old state.

### Expiry

A segment did not say when its deal ends. A look-up asks a third of the operators, and a holder's deals take two more requests for each file.
The new `ReadRequest` returns the expiry with the bytes. It is unproven, but a holder that lies about it could as well serve the expired
file itself. It is believed for an hour. Holders of earlier releases lack the route, so only uploads are cached from those.

The same request can ask for the last chunk alone, which proves the size with at most 1 KiB and a path. The holder still decodes its last segment for that.

### Shared fetches

A request that joins a running fetch could get an answer from before an order, or a `404` from before its own receipt. It therefore uses that
fetch only through the cache's rules. If the result is no hit, the waiting requests share the next fetch. A crowd on a file that cannot be cached
thus waits for up to three fetches, and holders see two at a time at most.

### Eviction

`quick_cache` (CLOCK-Pro) resists scans, and unlike TinyLFU it admits every new entry, which a read after an upload needs. Its default leaves
new entries 3% of the capacity; here they get 20%.

### An upload that was not cached

`uploaded_or_read_file_needs_no_holder_unless_the_request_demands_one` failed once on a loaded machine, and left no log. 180 runs with too little CPU and 600 with stalled processes passed.
With random delays injected into `pread`, 30 of 189 failed: the copy into the cache ran beside the upload, and was dropped if the receipt came first.
It is now a task of its own, and the tests wait for `cached_bytes`, since a receipt does not. None of 131 runs failed then. That the first failure had this cause is an inference.

## Overload

A hit costs about as much CPU as a refusal, so refusing hits gains nothing. They hurt uploads in another way: each of an upload's wake-ups waited
in the runtime's queue behind every reading connection. Reads now pass a semaphore and one yield, so the crowd waits in the semaphore.
Gateway on two cores, 12 operators, links of 0 to 200 ms, one run each on a busy machine:

| 9,000 reading connections | receipt p50, p99 without turns | with turns |
| --- | --- | --- |
| none | 4.1, 4.9 s | 3.6, 4.6 s |
| all hits | 7.0, 9.0 s | 4.2, 5.5 s |
| all misses | 6.4, 7.6 s | 3.8, 4.8 s |

A second runtime for uploads was not tried. It would still share the HTTP server and the connection pools.

Misses keep their 1,024 permits. A fixed limit on the waiting ones would refuse a short burst that is served within a second. So they wait up to
1 s, and after the first timeout none waits until a second has passed without a refusal.

## S3

One account's reads queued on the mutex of its catalog's refresh, which is held across a round trip every 500 ms. Readers now check the age
without it, and start the next refresh after 200 ms. The bound of 500 ms stays, so they still wait if a refresh takes over about 250 ms.

| 8 KB on 16 cores, three runs | reads a second |
| --- | --- |
| fe01e26 | 8,900 to 9,500 |
| without the mutex, bypassing the cache | 25,600 to 30,100 |
| with the cache | 64,600 to 80,000 |

## What stands in the way

A hit of 32 KB takes about 45 µs of CPU: 48% kernel, 21% libc (mostly `malloc`), and 31% hyper, axum and this code. The cache's own look-ups are 2%.
nginx uses `sendfile`, and allocates almost nothing. Another allocator would change how nodes return memory, and was not tried.

That profile is from four cores. On 16 a hit takes 57 to 88 µs, and the gateway reaches 37% to 56% of nginx. Each request takes the mutex of the HTTP server's
connection table about seven times, and two shared semaphores or locks here. Contention for those is the likely cause, but was not profiled.

## Further measurements

The network, the server and the generator share 16 cores of a quiet machine, and every byte is compared. The commits ran alternately, three times each, with
new files and new independent delays. The loads use 256 connections. The S3 rows are `s3` on commit dc0ddb3, with seven operators and no delay.

| Each run | fe01e26 | 54bb0f8 | Peer | Target |
| --- | --- | --- | --- | --- |
| One file of 32 KB, thousand reads a second | 1.5, 0.6, 0.8 | 115, 149, 138 | nginx: 254, 266, 266 | 25; half of nginx: **missed** once |
| Zipf over 10,000 such files | 1.2, 0.6, 0.7 | 98, 91, 108 | nginx: 261, 241, 255 | 25; half of nginx: **missed** |
| S3, Zipf over 10,000 objects of 8 KB | 9.5, 8.9, 9.4 | 80, 65, 69 | SeaweedFS, one copy: 27, 27, 25 | Ahead of SeaweedFS |
| The same, bypassing the cache | 9.3, 9.4, 9.4 | 30, 26, 26 | | |
| `restore` of 10,000 files of 32 KB to tmpfs, files a second | 138, 124, 515 | 2,149, 1,715, 2,202 | | 2,500: **missed** |
| The same to a disk | | 2,057, 1,868, 1,870 | | 2,500: **missed** |
| `get` of 1 GiB to a disk, MB/s | | 561, 336, 535 | | 300 |
| The same through the gateway, bypassing the cache | | 753, 515, 854 | | 300 |

The emulated delay has no TCP slow start or loss, so the last rows are upper bounds for real distant links. Holders decode one sealing round here, and four by default.
