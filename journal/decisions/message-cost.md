# The cost of a small message

## Problem

On 1,000 nodes the `peers` threads used 87 cores, and 74 at a tenth of the load. So nearly all of it is a fixed cost of small messages.

## Profile

On 30 operators with emulated delays, a node's thread used 0.053 core: 340 wake-ups a second at 155 µs each. Our binary had 53%, the kernel 32% and libc 14%.
Encryption had about 1%, and no function of the binary over 2.3%. The time goes to walking, with cold caches, through libp2p's connection task. It polled both handlers,
the negotiations and the protocol list for every event of the socket: on a message's arrival, at the end of its emulated delay, and twice for each write.

## Change

Yamux now runs in a task of its own, and libp2p's task wakes only for gossip and new streams. `benches/transport mesh`, 100 peers, one run of each, in µs of the network threads:

| | before | after | before, on a rented host | after, on another |
| --- | --- | --- | --- | --- |
| emulated delay | 20 ms | 20 ms | none | none |
| a direct message sent and one received, alone | 177 | 136 | 270 | 187 |
| ten at a time | 71 | 45 | 80 | 49 |
| a copy of gossip sent | 46 | 41 | 56 | 37 |
| idle, thousandths of a core | 7.9 | 5.3 | 7.0 | 6.0 |

The first machine was busy, and the two hosts may differ in speed. A hop takes 0.1 to 0.4 ms from one application to the other, and 2 to 3.5 ms at the 99th percentile.
The emulation adds about 1.1 ms to each hop, because timers round up to a millisecond.

## What stands in the way

The kernel now has 60% of the thread's time, and half of that is the switch to and from sleep. So the number of wake-ups counts: ten messages at a time cost a third as much each.
With emulated delays a received message wakes the thread twice, which a real link does not. Rounding deliveries to a coarser tick would save wake-ups, and was
not built: it would group messages in a way that no real network does, and flatter every other thread too.
