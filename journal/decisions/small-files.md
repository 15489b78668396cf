# Many small files

## Problem

On 1,000 nodes, fe01e26 had a p99 of 27 to 30 s for 160,000 files of 32 KB a minute. Each file was one HTTP/1.1 request with a connection of its own for 0.6 s, and cost a gateway 1 ms.

Call stacks of a gateway at 30,000 files of 8 KB a minute were flat, as [before](migration-volumes.md#several-small-files-in-a-request). By cause, the clients' own requests had about 27%, the requests to the entry
holders about 10%, and reading each file back from the spool about 12%: twice, for the transfer and for the read cache, each time on a blocking thread. On the nodes no function had 5%, apart from the signature checks.

## Options

| option | verdict |
| --- | --- |
| One signature for several deals | Not built. It needs a new record, and would save a node about 0.07 core at that rate (calculated) |
| HTTP/2 to the entry holders | Not built. It [saves connections](data-connections.md#clients), but no work for a request |
| **Groups of 20 ms, only toward an entry holder that gets 100 small files a second** | Chosen. A light sender never waits. The operator splits a group at once, so admission and batching are unchanged |
| A trial request to find whether an operator has the route | Not needed. The route came with the header of the [sealing wait](gateway-overload.md), so any acknowledgement shows it |
| **Unsent files of up to 256 KiB stay in memory, 64 MiB in all** | Chosen. The upload has only a weak reference, so a pause of the network cannot pin more |
| **A flow with a long backlog is not cached** | Chosen. A migration filled the cache's 512 MiB with files that nobody read |

## Results

Seven operators, a gateway and the generator on one host of 8 cores, one sealing round, 80,000 files of 8 KB a minute for 20 s, in alternating runs. The three changes were not measured apart.

| | b54c70af | d2e8b22e |
| --- | --- | --- |
| cores of the gateway | 0.91, 0.88 | 0.75, 0.70 |
| cores of the nodes' HTTP and transfer threads | 2.42, 2.31 | 2.39, 2.26 |
| p99, s | 2.75, 3.08 | 2.79, 2.80 |
| on a host that lost 6% to 11% of its time: p99, s | over 20, in one run | 5.3, 4.0 |

About 2,300 groups were sent for 26,700 files. The gateway's cost fell by a fifth, and the nodes' and the latency did not change.

On 48 operators, three gateways saved 160,000 files of 32 KB a minute with a p50 of 2.4 s and a p99 of 4.3 s. One gateway later saved 2,900 files of 8 KB a second.

## What stands in the way

- A gateway that lacks CPU does not degrade gently. On hosts with 38% and 52% of stolen time, transfers and look-ups took up to 8 s, connections piled up to the limit, and uploads had no receipt after 20 s.
  Nothing refuses uploads early for the gateway's own load, and the look-up has no priority for filings.
- The clients' two requests for each file remain. A [bundle](../../docs/guide/bundles.md) has one.
