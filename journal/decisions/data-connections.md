# Data connections, and the trial of QUIC

## Problem

In fe01e26 all traffic between two nodes shared one TCP connection through Yamux.

- A stream's window starts at 256 KiB. On links of 2 s a first request took up to ten link delays instead of two, and offers timed out.
  Only one stream was warmed, with 6 MiB of padding.
- A window never shrinks, so the first busy stream kept the connection's whole allowance. After a repair, a file of 72 MB took 26 s to its co-holders.
- Linux allows a connection 4 MiB in flight, which is 18 MB/s at a round trip of 150 ms. The devnet delays bytes above TCP, and could not show it.
- Blocks and votes waited behind file data in the socket, and behind each of its lost packets.

## Options

| option | outcome |
| --- | --- |
| A larger initial Yamux window | Not built. The library has no such setting, and it would leave the last two points. |
| A multiplexer of our own | Not built, for the same two points. |
| **Further TCP connections for long frames** | Chosen. |
| QUIC for the whole link: quinn 0.11, streams of 32 MiB, file data at a lower priority | Built and lost: `quic-transport.patch`, which applies to 4becb94. It also has the switches of the trial and the clients' benchmark. |

Decisions within the chosen design:

- **A frame's length selects its connection, not its protocol.** Acknowledgements then pass file data, and a proof of 500 KB needs no window.
- **No windows of our own.** A requester always reads its responses, and has asked for each. A request that finds its protocol busy waits in memory,
  within 64 MiB a link and 256 MiB a node, since an unread connection would stall the other protocols, and could deadlock two nodes that send to each other.
- The first version passed bursts straight to the inbox, and a test with 16 requests of 4 MiB got refusals. Yamux's small window had been
  protecting that queue. A link now has 8 MiB in it at a time.
- The side that dialed the link also dials its data connections, to the address that worked. If that fails, frames use Yamux as before.
- fe01e26 closes a link on any unknown message, but ignores the value of a control frame's tag. The tag now carries the sender's revision.

## Emulated links

Twelve operators on four shared cores, 3,000 uploads of 280 KB a minute, one sealing round. Seconds, p50 / p99, one run each. Before is 90ee085 and after 4becb94.

| links | `transfer` before | after | receipt before | after |
| --- | --- | --- | --- | --- |
| all 1.8 s, the same in both link models | 18.1 / 97.9 | **3.8 / 4.1** (limit 3.6) | 75 / 187 | 57 / 65 |
| 0 to 2 s, sphere | 3.2 / 13.2 | 2.8 / 4.2 | 43 / 55 | 43 / 51 |
| 0 to 2 s, independent | 1.4 / 5.8 | 2.8 / 3.9 | 32 / 49 | 44 / 52 |

Each run draws new links and holders. The last row's first run drew near ones, so only the first row compares like with like.
The 72 MB after a repair now take 1.2 s.

## Real packets

The question for several hosts: with 75 ms each way, with and without 0.5% loss, do TCP connections or QUIC carry file data better, and at what cost?
Hosts had 4 virtual cores, an MTU of 1,500 and BBR. Their traffic passed through tunnels in user space, which use the same cores and charge each packet, TCP's
and QUIC's alike. So about 90 MB/s is the tunnel's limit, not a transport's, and no network card segments packets for either. The CPU figures exclude the tunnel's process.

### One link

`benches/transport`, with a new connection for each row. Two runs, except with CUBIC.

| no loss | fe01e26 | 1 data connection | up to 8 | QUIC, BBR | 8, CUBIC | QUIC, CUBIC |
| --- | --- | --- | --- | --- | --- | --- |
| first 280 KB, ms | 721, 744 | 787, 790 | 777, 786 | **439, 420** | 796 | 854 |
| 280 KB, 25 a second: p50, ms | 156, 170 | 156, 162 | 161, 167 | 164, 162 | 161 | 163 |
| their p99 | 972, 1065 | 969, 1006 | 952, 986 | 988, 877 | 966 | 1168 |
| round trip of a small message beside them: p99, ms | 543, 618 | 190, 196 | 220, 176 | 218, 181 | 167 | 217 |
| 35 MB, s | 3.3, 3.4 | 3.0, 3.1 | 2.1, 2.1 | 2.3, 2.0 | 2.0 | 2.2 |
| 200 MB, s | 12.4, 12.9 | 12.7, 12.0 | 4.9, 3.6 | 4.2, 4.3 | 3.7 | 4.3 |
| its second half, MB/s | 18, 17 | 17, 19 | 80, 98 | 73, 75 | 90 | 73 |
| small message beside it: p99, ms | 580, 549 | 214, 190 | 437, 207 | 447, 473 | 363 | 343 |
| CPU of both ends, ms for each MB | 9.3, 12.2 | 11.3, 10.8 | **8.4, 7.5** | 13.7, 13.7 | 7.8 | 12.5 |

| 0.5% loss | fe01e26 | 1 data connection | up to 8 | QUIC, BBR | 8, CUBIC | QUIC, CUBIC |
| --- | --- | --- | --- | --- | --- | --- |
| 280 KB, 25 a second: p50, ms | 887, 448 | 375, 313 | 330, 353 | 308, 333 | timeout | timeout |
| their p99 | 2108, 1607 | 1206, 1483 | 1380, 1387 | **984, 832** | | |
| small message beside them: p99, ms | 906, 693 | 350, 324 | 340, 338 | 310, 308 | | |
| 35 MB, s | 5.8, 6.6 | 4.9, 4.8 | 2.7, 2.7 | 2.5, 2.4 | | |
| 200 MB, s | 23.4, 23.2 | 23.0, 22.6 | 5.3, 4.7 | 4.7, 5.1 | | |
| its second half, MB/s | 9, 9 | 9, 9 | 60, 66 | 72, 52 | | |
| small message beside it: p99, ms | 578, 608 | 327, 323 | 335, 278 | 415, 463 | | |
| CPU of both ends, ms for each MB | 9.0, 8.2 | 9.8, 10.0 | **7.3, 5.2** | 11.3, 12.6 | | |

| 100 Mbit/s, no loss | fe01e26 | 1 data connection | up to 8 | the same, backing off | QUIC, BBR | QUIC, CUBIC |
| --- | --- | --- | --- | --- | --- | --- |
| 35 MB, s | 5.1, 5.1 | 4.8, 4.9 | 4.1, 4.0 | 4.0, 4.0 | **12.1**, 4.0 | 4.2 |
| 200 MB, s | 22.1, 22.2 | 21.8, 21.9 | 18.3, 18.6 | 18.9, 18.1 | 17.5, **connection closed** | 18.0 |
| small message beside it: p50, ms | 303, 304 | 162, 164 | 298, 277 | 236, 218 | 281 | 175 |
| p99 | 591, 824 | 340, 374 | 758, 618 | 761, 731 | 564 | 259 |
| CPU of both ends, ms for each MB | 13.8, 12.7 | 13.2, 13.2 | 10.5, 10.7 | 12.2, 12.0 | 40.3 | 37.8 |

Eight connections filled the bottleneck's queue, and gave back what the separation had gained for small messages. So a link now pings once a round trip
while it has a backlog, and halves its writers when two pings in a row are late. That recovers about half at the median, and nothing in the tail, which is probably
their slow start. Behind a local FIFO of the same rate it gave 243 / 452 ms instead of 392 / 665 and 389 / 652. It cost nothing on the other two links.

### Whole nodes

Seven operators and a gateway on a host each, one sealing round, 2,000 uploads of 280 KB a minute for 40 s from a cold start, and then the large files. The clients' links
have the same delay and loss. These builds precede the pipelining of large files, and the gateway sends a file on one TCP connection in all three.

| | fe01e26 | TCP | QUIC | fe01e26, loss | TCP, loss | QUIC, loss |
| --- | --- | --- | --- | --- | --- | --- |
| receipt p50, s | 4.3, 4.1 | 4.6, 4.8 | 4.5 | 9.0 | 5.1, 7.0 | 5.0, 4.8 |
| p99 | 6.8, 6.7 | **9.1, 9.2** | 7.5 | 17.4 | 10.2, 12.8 | 8.2, 12.9 |
| `saved_block` p99 | 2.9, 3.0 | 4.7, 3.1 | 2.9 | 8.5 | 7.1, 9.8 | **3.9, 3.8** |
| 35 MB | 8.1 | 8.0 | 9.0 | 40.0 | 10.7 | 15.1 |
| 200 MB | 31.2 | 27.5 | 25.9 | over 85 | 42.8 | 41.1 |
| CPU seconds of all network threads | 46 | 41 | **71** | 49 | 43 | **74** |

TCP's p99 without loss was worse than fe01e26's, twice. A further run of each reported the first 10 s apart. Their p99 was 7.4 s with fe01e26, 8.6 s with TCP, 7.5 s
with one data connection and 7.3 s with QUIC, and that of the next 30 s was 7.5, 5.8, 5.2 and 5.9 s. So it is a cost of the first seconds of load. The likely causes are
that the deleted padding had also opened TCP's congestion window, and that a frame on a new further connection pays its slow start. They were not separated.

So padding came back, in the network layer and for TCP's sake: the first connection to a volume's other holders and standbys sends what 10 MB/s carry in a round trip, at most 2 MiB,
and stops at the first real frame. It came after the trial, and was measured only between two network namespaces with a packet delay in user space, in one run each.
Whole nodes on real packets were not measured again.

| 280 KB, ms | without padding | with | loss, without | loss, with |
| --- | --- | --- | --- | --- |
| the first; in another run, about 12 s after the padding | 781 | 171; 172 | 789 | 184; 183 |
| 25 a second: p50 / p99 | 162 / 957 | 165 / 456 | 441 / 1356 | 346 / 821 |

### A node with 100 connections

`benches/transport mesh` on loopback, one run on a busy machine, before [Yamux got its own task](message-cost.md).

| | fe01e26 | TCP | QUIC |
| --- | --- | --- | --- |
| idle, thousandths of a core | 4.1 | 4.7 | 8.1 |
| memory for each connection, KiB | 70 | 75 | 113 |
| a message sent and one received, µs: alone; ten at a time | 103; 53 | 109; 50 | 173; 55 |
| gossip, µs for each copy | 34 | 35 | 48 |

## Choice

TCP. QUIC is as fast for large files, two round trips faster for a first upload without padding, thanks to its initial window of 240 KB, and better under loss for small ones,
most clearly in `saved_block`. But it takes 1.7 times the CPU of threads that are already a third of a node's cost, without the limits on gossip that only the TCP build had.
It needs BBR under loss, and quinn's BBR is marked experimental. Its bandwidth estimate only rises (`bw_estimation.rs`), and its pacing rate is unused. On the only link
with a bottleneck, one of four large transfers took three times as long and one lost its connection, for a reason that was not traced.
Two wrong guesses: that the tunnels would make QUIC much slower, and that one data connection would do.

## Clients

`benches/clients.rs` of the patch, on the same links. Milliseconds, the first of two runs. The second differed most in the p99 with loss: 1630, 1126, 1771 and 1820. QUIC has a stream for each upload, and is the only one that encrypts.

| | HTTP/1.1, new connections | HTTP/1.1, pool | HTTP/2, one connection | QUIC |
| --- | --- | --- | --- | --- |
| 16 uploads of 280 KB, 2 a second: median / second slowest / slowest | 999 / 1033 / 1046 | 239 / 990 / 993 | 201 / 307 / 791 | 176 / 327 / 430 |
| with loss | 1056 / 1169 / 1174 | 349 / 984 / 985 | 306 / 546 / 920 | 308 / 397 / 519 |
| 300 uploads, 25 a second: p50 / p99 | 1006 / 1068 | 258 / 1021 | 161 / 1181 | 163 / 1295 |
| with loss | 1048 / 2009 | 343 / 1091 | 330 / 1703 | 307 / 990 |
| 35 MB: without loss, with loss | 3115, 4912 | 3190, 4674 | 3085, 4416 | 2011, 2542 |
| client's CPU for those, ms for each MB | 0.6 | 1.2 | 1.2 | 7.1 |

A kept pool has most of the gain: five round trips. HTTP/2 adds up to 0.1 s at the median, and spares a light sender the cold connection of each concurrent upload, but a cold burst is slower on it.
The trial did not change the clients.

## What stands in the way

- A client's one connection: 200 MB take 11 s to the entry holder, and 22 s with loss (calculated). Several connections for one file would remove that.
- Slow start: five round trips for a first 280 KB from a client or on a further connection, and a program cannot raise TCP's initial window. QUIC for the data connections alone would, and would leave small
  messages on TCP. It needs a better congestion controller, and a packet-level delay in the devnet.
- The targets under loss, 1.3 times the figure without, are missed: the p99 of whole nodes is about twice the warm figure.
- Observers, fe01e26 nodes, gossip and direct messages still have Yamux's windows, and among those one busy stream can still keep the allowance.

## Further measurements

One link between two hosts, with a round trip of 150 ms, an MTU of 1,500 and BBR. Each transfer starts on a new connection, and each cell has two runs.
The command is `cargo bench -p zinvault-net --bench transport -- link --server ADDRESS`, against `serve` on the other host.

| Case | fe01e26 | Now | fe01e26, 0.5% loss | Now, 0.5% loss |
| --- | --- | --- | --- | --- |
| 280 KB, 25 a second: p99 | 0.97, 1.07 s | 1.08, 1.06 s | 2.11, 1.61 s | 1.41, 1.36 s |
| 35 MB | 3.3, 3.4 s | 2.1, 2.1 s | 5.8, 6.6 s | 2.6, 2.8 s |
| 200 MB | 12.4, 12.9 s | 4.3, 4.2 s | 23.4, 23.2 s | 4.8, 5.7 s |
| Round trip of a small message beside those 280 KB: p99 | 0.54, 0.62 s | 0.17, 0.19 s | 0.91, 0.69 s | 0.34, 0.39 s |

The first row predates the padding of new connections, which halved it between two network namespaces (0.96 to 0.46 s; 1.36 to 0.82 s with loss).
With CUBIC and that loss, the requests of 280 KB timed out after 60 s.

Whole nodes on such links: seven operators and a gateway on a host of 8 cores each, with one sealing round, on commit c664a438. Each figure is one upload through
the gateway, or 18 s of `zinvault bench --mean-size 280000 --rate 2000`. The hosts' tunnels carry about 90 MB/s, and the entry holder moves each byte three times ([journal](parallel-uploads.md)).

| Seconds to the receipt | No loss | Target | 0.5% loss | Target: 1.3 times |
| --- | --- | --- | --- | --- |
| 35 MB | 6.3, 5.7 | 5: **missed** | 6.0, 5.6 | 1.0 |
| 200 MB | 8.7, 9.7 | 8: **missed** | 14.6 | 1.6: **missed** |
| 280 KB: p50, p99 | 2.3, 3.65 | | 2.7, 4.76 | 1.30 |
