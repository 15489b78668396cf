# One file on several connections

## Problem

With a round trip of 150 ms, Linux's 4 MiB in flight limit a connection to 18 MB/s, or 9 MB/s at 0.5% loss. [Data connections](data-connections.md) had fixed that between
operators, so the client's one connection was the limit: 11 s for 200 MB. The client also left the congestion control to the system, and CUBIC collapses under that loss.

## Options

| option | verdict |
| --- | --- |
| One request for each segment | Not built. HTTP/1.1 has one request in flight, so eight connections would carry 50 MB/s (calculated) |
| A fixed range for each connection | Not built. The operator forwards and seals segments in order, so nothing would overlap until the first range ends |
| **Each connection takes the next segment when it has room** | Chosen. The file arrives nearly in order, and a slow connection takes less |
| Start with one connection, and add others once the link proves fast | Not built. Their slow start would follow that of the first, which costs a second |

The request with the deal stays open and holds the admission, while the others carry only the secret of the resumption. Any failure that adds no segment falls back to one connection,
which also serves earlier releases. After 16 round trips a file keeps one connection for each 400 KB in flight, so a slow uplink is not divided nine ways against a filing.

`reqwest` does not expose its sockets, so the client now uses `hyper` with a connector of its own, which selects BBR and `TCP_NOTSENT_LOWAT`.

## Result

Seven operators and a gateway on a host each, with 75 ms each way, an MTU of 1,500 and one sealing round. BBR was the hosts' default, so its selection gained nothing here.
The earlier columns are from [data connections](data-connections.md#whole-nodes), on hosts of four cores instead of eight, and they also lack pipelining.

| seconds to the receipt | fe01e26 | with data connections | now | its `transfer` stage |
| --- | --- | --- | --- | --- |
| 35 MB | 8.1 | 8.0 | 8.2, 6.0, 6.3 | 4.4, 2.8, 3.0 |
| with 0.5% loss | 40.0 | 10.7 | 5.0, 6.0 | 2.3, 2.5 |
| 200 MB | 31.2 | 27.5 | 11.9, 11.2, 10.6 | 6.5, 7.6, 6.4 |
| with loss | over 85 | 42.8 | 12.4 | 8.0 |
| 2,000 files of 280 KB a minute: p99 | 6.8, 6.7 | 9.1, 9.2 (cold) | 5.5 | 0.9 |
| with loss | 17.4 | 10.2, 12.8 | 7.3 | 3.0 |

The several connections were not measured by themselves. One could not have sent 200 MB in under 11 s, or 22 s with loss (calculated). `put` of 35 MB took 10.5 s, with its start and
a catalog commit. Through a proxy of 40 Mbit/s that reset all connections every 4 s, `put` of 60 MB fell back to one connection, and sent 1.13 bytes for each.

With the pace of version 5 (c664a438), on such hosts again, the `transfer` stage took 3.4 to 3.8 s for 35 MB, with or without loss, and 5.5 and 6.9 s for 200 MB, or 11.4 s with loss.
The later stages took 2.0 to 2.2 s. [The manual](../../docs/reference/performance.md#migrations) has the totals.

One file of 1 GiB took 27.5 s by HTTP, on emulated links, with five operators of 4 cores and four rounds: 5.5 s for the spool, 13.7 s for the transfer, 6.5 s more for the sealing, and 1.8 s for the blocks.
The slowest holder needs 13 s to seal it, and about 16 s of all its cores with the transfer. On holders of 2 cores without IFMA it had no receipt after 120 s, and was about 95% sealed after 140 s.
Entry holders reached 390 to 630 MiB, probably because the emulated delay buffers 64 MiB for each of eight connections. The others stayed under 170 MiB.
On four cores of a saturated machine, with one round, 250 MB took 10.4 s by HTTP, 10.5 s by S3 and 14.1 s by `put`, which sent its first byte after more than 2.3 s (once each).

## The spool, and the four interfaces

The spool was synced only after its last byte. With a sync in the background, 1 GiB was accepted after 2.7, 2.6 and 4.2 s instead of 4.4, 4.0 and 4.3 s (alternately, on a busy machine's disk, with the nodes stopped).
On a saturated machine, three such pairs showed no gain. A private file's plaintext is still never synced. A multipart upload's parts are now verified while they are joined, which was not timed by itself.

`scripts/measure-client.sh large-upload 256 --operators 5 --profile production --link-delay-ms 200 --client-delay-ms 200` took 15.1 s by HTTP, 15.3 s by `PutObject`, 18.0 s in parts and 19.9 s by `put`, once each.
The nodes got about 4.5 cores of a busy machine, and used 65 to 69 s of CPU for each file, of which 79% were sealing. So even with all stages overlapped, a holder reaches 79% of its sealing rate, and 70% leaves 2.1 s of 1 GiB's 18.7 s for the spool and the blocks (calculated).
For 20 MiB, `put` took 5.8 to 8.2 s against 4.5 s by HTTP. It sends its first byte after 1.3 to 1.8 s, which go into its start and the reads of the chain and the catalog.

## What stands in the way

- A chunk's key depends on the file's id, so nothing is sealed until the gateway has hashed the last byte.
- A large file has no preseal in its acknowledgements, so its k blocks count from its seal records.
- 200 MB move at 31 MB/s. The entry holder receives them once and sends them twice, which matches the 90 MB/s of the hosts' tunnels. That was not confirmed by a measurement.
- For 35 MB, slow start is most of the transfer, on two hops in turn. The blocks of that commit added 3 s.
- Under loss the offers of a volume share connections, and one upload among 837 took 13 s to be acknowledged.
