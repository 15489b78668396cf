# Streams, gossip settings and link faults

## Problem

Links have one-way delays of up to 2 s and a witness has 4 s, so no message may wait for a negotiation. The same
connections carry repair traffic of tens of MB/s, and peers may flood, freeze or be cut off in one direction.

## Messages and requests

| option | outcome |
| --- | --- |
| libp2p's request-response | Not built. It opens a stream for each request, and each stream starts with Yamux's 256 KiB window: 64 KB/s at first over a 4 s round trip (calculated). |
| a second connection for bulk data | Not built. Gossipsub uses all connections to a peer, so gossip would share it anyway. |
| one long-lived stream for each protocol, with tagged frames | Chosen. |

Measured by a test with a 400 ms link, beside an 8 MiB echo: a direct message arrives within two link delays, and the
first request of a protocol returns within three. `TCP_NOTSENT_LOWAT` is meant to keep bulk data out of the kernel's send
queue. Its effect is not measured, because loopback has no bandwidth limit.

Direct messages above 128 KiB got their own stream, since a 2 MiB sync response would otherwise hold back heartbeats
for long enough to mark the peer as frozen. That change opened streams lazily, with `tokio::spawn`, and so crashed nodes
whose first send came from a thread outside the runtime. A link now keeps a runtime handle.

libp2p listens with `SO_REUSEPORT`, so two nodes would share a port silently. An exclusive bind now tests it first.

## Gossip

The usual advice is a mesh of 6 without flood publishing. Zinvault uses a mesh of 4 with it.

- With 5 neighbors, a node receives 19.4 Mbit/s at 40,000 uploads a minute (measured, see node-threads.md). That is
  3.9 Mbit/s for each copy, so a mesh of 6 would exceed the budget of 20.
- Gossipsub has no call that grafts a peer. After a partition both sides have full meshes that never rejoin. An author
  that sends to all its peers bridges them. This is reasoning from the library's design; the variant without flooding
  was not run.
- The cost is a burst at the author: a peak block of 200 KB to 300 peers is 60 MB (calculated).

Bandwidth is dominated by batches of a single deal, whose three acknowledgements outweigh the deal: 6,667 deals came in
about 5,750 batches. Operators of a large network now send three batches a block; see node-threads.md.

## Link faults

The test machines have no `netem`. A proxy for each link would need 20,000 of them for 200 nodes, and a delay for each
message would hide handshakes and flow control. So the receiver delays the byte stream below Noise. A cut link holds its
bytes back and is not closed, so nodes must detect it by silence, as on a real network.
