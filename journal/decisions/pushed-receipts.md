# Near nodes push receipts

## Problem

On 1,000 nodes, the stage from the k-th block to the verified receipt took 1.4 s at the median and 2.3 s at the p99. A client learned of a
block from three random nodes, then asked one of them for its events, a holder for the deal's proof, and two nodes for the chain proof. Each step
was a round trip of up to 0.4 s, the holder's often on a new connection. Most were hidden behind the k blocks, but only while blocks and
finality were slow. The same lag also made the stage timings late, by about 0.2 s.

## Options

| design | verdict |
| --- | --- |
| One response that streams for as long as uploads are pending | Not built. A change of accounts needs a new connection, proxies buffer it, and a node keeps state for each client. It would save one round trip to a near node, and only when two events coincide |
| A request that names the pending deals | Not built. A migration would send megabytes of ids for each block |
| A request that names outcomes, which the client takes from the events | Not built. One node that lies about events would block the receipts of all three |
| **A long poll that names accounts and a position** | Built. The node keeps nothing between requests |

The difficulty of a long poll is an account that becomes pending while the request is held. The node therefore answers once a block above its tip at
the request is certified, and reports no position beyond that tip plus k. A deal that is sent later cannot have a receipt by then, so nothing is skipped. Events
have no such margin: a response is requested again if it lacks the account of a sent deal.

Any node proves a deal from the parent state's unsaved appends and their blocks, once for all requests. The voter set (24 KB at 600 voters) and the trust steps
are sent only if the client lacks them. The client remembers which lists of votes it has verified, since one certificate proves several blocks.

The earlier path stays, and races the push. It serves nodes of fe01e26, and starts when the followed nodes have finalized the k-th block, plus 0.4 s. A fixed timeout
would fire on slow links. The followed nodes stay random, because reads take their notion of "recent" from them. A pushed receipt can be ahead of them, so it
raises the client's reported heights.

## Result

Measured on 24 operators with links of up to 200 ms, clients' too, on four busy cores. The gateways of both builds ran on one network and got
uploads at the same moments, about 210 each. The figures are the mean and p99 from the timestamp of the k-th block to the receipt.

| nodes | links | fe01e26's gateway | with pushes |
| --- | --- | --- | --- |
| before the near mesh | independent | 0.57, 0.95 s | 0.52, 0.81 s |
| | sphere | 0.70, 1.06 s | 0.57, 0.84 s |
| with the mesh, machine overloaded | independent | 0.72, 1.07 s | 0.53, 0.79 s |
| | sphere | 0.74, 1.05 s | 0.70, 1.02 s |

So the gain is 0.04 to 0.19 s, and depends on the drawn links. What remains is the block's own way to the voters and their two rounds of votes.

The first comparison used a separate network for each build, and showed 0.59 against 0.57 s, a loss. The drawn delays differ more between networks than the
gain. The stage `proof` is no measure of it either: it *grew* from 0.19 to 0.4 s, because the k-th block is now seen earlier.

On 1,000 nodes at the peak, on the sphere, `proof` then took 0.65 s at the median and 1.0 s at the p99, together with the near mesh. A block there was final 1.1 s after its first adoption.
The simulator's clients still ask five operators and take three link delays for a receipt.

## What 9,000 gateways cost an operator

`cargo bench -p zinvault --bench waiting_gateways` gives each of four real operators the share of one among 600. Two runs, in cores and MiB:

| load on the operator | first run | second run |
| --- | --- | --- |
| the peak's uploads, all from one client | 0.040, 35 | 0.044, 36 |
| and 15 idle gateways | 0.056, 40 | 0.059, 44 |
| the uploads come from those gateways, with 60 look-ups a second on 1,635 connections | 0.075, 65 | 0.083, 70 |

Certificates are small on four operators. At full size, an operator sends 0.4 Mbit/s of pushed certificates and 0.8 Mbit/s of checkpoints (calculated).
About two fifths of the cost are those of idle gateways, whose three long polls follow every block. They could rest while nothing is pending, but a read would then need a round trip to learn
what is recent. Nodes near many gateways get more than the mean share of subscriptions, up to their limit of 2,048.
