# Keeping one client or peer from taking a service

## Problem

Every resource had a bound, but went to whoever came first and stayed there while the server waited for that client.

- 130 slow downloads without a token took all 1,024 read-ahead permits of a gateway. Every other read of 1 MiB got 429,
  and the gateway used 1.2 GiB (measured on real processes).
- A node allowed 16,384 HTTP connections whatever its limit on open files, so idle connections left its stores none.
- Reading the code showed more of the kind: 16 stalled bodies held all permits of `/v1/receipts/verify`; one funded account
  could hold all 24 large-file slots of a node without paying; 512 silent TCP connections held all handshake slots.

## HTTP: options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Larger limits | They move the threshold and raise the memory. |
| A fixed cap for each address | Behind a TLS proxy or a NAT all clients share one address, and one gateway rightly has thousands of uploads in flight. |
| A minimum rate for all transfers | It cuts off slow readers while the server is idle, and a client just above the rate still holds everything. |
| Evict only when a resource runs out | Chosen. It costs nobody anything while resources last, and also works within one address. |

Three rules follow.

1. **No handler holds a shared permit while it waits for an anonymous client.** What a paying account holds comes from
   a quota, of which it gets at most half. The node's totals were doubled, so that one account keeps its throughput.
2. **The server charges each connection** for its socket and its buffers, and tracks its *lag*: the time spent waiting
   for the client, less the time that its bytes take at 64 KiB/s. The first idea, the time since the last byte, is
   defeated by one byte every half second. Lagging connections go first, then those of the largest source. Ranking
   sorts all connections, so one pass frees 1/64 of the limit.
3. **A read fetches ahead only for a consumer that waits for it,** and goes on without permits. `TCP_NOTSENT_LOWAT` is
   set, since a send buffer of several MiB would make every reader look fast at first. The cost is one more round
   trip before the window opens, and a second fetch of the last segment of files above 8 MiB.

| 130 slow readers, real processes | reads of 1 MiB | gateway memory |
| --- | --- | --- |
| before | all 429 | 1.2 GiB |
| after (debug build) | 10 of 10 succeed | 184 MiB |

That gain is rule 3's alone: 130 segments stay below the 256 MiB at which rule 2 starts. Rule 2 is what lets a node with
256 descriptors follow the chain and answer beside 300 idle HTTP connections.

## Peers

- **Unknown topics.** A `DataTransform` can reject them before the cache, but is not told the sender, so it cannot ban.
  A wrapper around the behaviour sees both.
- **Send queues.** Gossipsub counts messages and exposes no length. A shorter queue would drop bursts of small votes,
  and `SlowPeer` comes only when all 2,048 entries are full. So the multiplexer compares the gossip that this node has
  offered with what a blocked gossip stream has accepted, and closes the connection at 64 MiB. This is an estimate:
  `IWANT` can queue a cached message three more times. The flood test then missed bans once under load. Its senders now
  close their own backlogged connections, and a verdict that came after a disconnect was not counted. It is now.
- **Yamux windows.** libp2p's adapter has no setting for the 1 GiB limit. Raising the stream count to near 4,096 would
  shrink the tunable part, but each stream brings 256 KiB. Our own adapter sets 40 MiB.
- **Handshakes.** An address may take a slot while it holds less than an eighth of the free ones. Unlike HTTP
  connections, handshakes are refused and not evicted, because the swarm cannot abort a pending one. Some dozens of
  addresses together can therefore still fill them (calculated).

Gossipsub's control messages are still not charged to a peer's rate: their type cannot be named outside the library.

## Addresses

The check runs inside the resolver, so a name cannot change between check and connection. Literal addresses and
proxied names never reach the resolver, and are checked before the request. A name that only the proxy can resolve is
left to the proxy.

"Any private address in the configuration allows all" would remove the guard from every office that runs its own
observer, so a configured node opens only its /24. A founder controls its own name, so names make a network private
only as a majority. The first version counted that majority among the well-formed URLs only, which a test caught.

## Bodies

Decoding multipart or gzip would mean guessing which bytes the sender wants a receipt for, and a wrong guess cannot be
recalled, so encodings are refused. Digests are checked in one layer in front of all routes.
