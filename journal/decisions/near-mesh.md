# A mesh of near peers

## Problem

On 1,000 real nodes, an upload waited for about 51 messages in sequence. Most crossed the voter grid, whose links are as long as any: a
block took two hops, a step of finality three, and each gossip hop up to 25 ms more. A block was final after 1.3 to 2 s, and the last
block of every receipt waits for that.

## Options

| option | outcome |
| --- | --- |
| Near peers as explicit peers of gossipsub | Rejected on paper. It doubles the copies of every batch, sends each alone, and cannot merge votes |
| Regional collectors of votes | Rejected on paper. On a sphere they take about 160 ms a step, but need connections to all collectors, their rotation, and a timeout for a dead one |
| Flood over the three nearest voters and one random one | Chosen. The grid stays for votes and blocks, so a failed mesh costs them no timeout |

Variants, simulated on the sphere with 300 voters and 1,000 uploads a minute, one seed each:

| variant | block to final | messages a second | Mbit/s | cores |
| --- | --- | --- | --- | --- |
| no mesh | 1.72 s | 800 | 5.1 | 0.071 |
| **as built** | 0.79 s | 1,580 | 12.4 | 0.136 |
| two random links | 0.81 s | 1,940 | 15.5 | 0.158 |
| each vote also to the voter's whole row | 0.75 s | 1,640 | 11.7 | 0.132 |
| the same without the random link | 0.79 s | 1,300 | 9.7 | 0.119 |

The wrong guess was that votes need many long links on a sphere. The random link gains nothing on either model. It stays because real operators
cluster in data centers, where the three nearest peers would form an island. Neither model has such clusters, so that is untested.

## Result

Simulated with `latency`, the same binary with the mesh off and on, one seed each. Receipts vary by about 5% from seed to seed.

| links | voters; uploads a minute | p50, p99 without | with | block to final, without and with |
| --- | --- | --- | --- | --- |
| 0 to 200 ms, independent | 120; 4,000 | 5.8, 8.3 s | 3.8, 5.5 s | 1.54, 0.21 s |
| 0 to 200 ms, sphere | 120; 4,000 | 5.8, 7.5 s | 5.1, 7.5 s | 1.69, 0.81 s |
| 0 to 50 ms, sphere | 90; 1,500 | 3.4, 5.2 s | 3.5, 5.2 s | 0.40, 0.23 s |
| 0 to 2 s, sphere | 90; 1,500 | 37, 45 s | 32, 40 s | 11.3, 7.6 s |
| 0 to 200 ms, and 30% are nearest and forward nothing | 90; 1,500 | 4.6, 6.2 s | 4.5, 7.3 s | 0.96, 0.95 s |

Against the simulator of fe01e26 at full size and peak load, independent links went from 6.2 and 7.5 s to 4.1 and 6.0 s. On 30 real operators with
independent links of 0 to 2 s and files of 4 KB, the mesh took 26 and 33 s to 23 and 31 s, and block to final from 5.2 to 1.3 s (one run each, on a busy machine).

With 1,000 real nodes at the peak (145bd81, which has other changes too), half of the nodes had a block final this long after the first had adopted it: 0.64 s on
independent links, on hosts that were short of CPU, 1.10 s on the sphere, and 0.94 s on independent links of 0 to 2 s. No height forked.

A grinder with a fifth of the weight got 32.9% of 8,956 blocks, and 35.3% in the worst of six seeds. Without the mesh it got 33.8% of 3,024. A tenth of the operators at 200 ms from everybody got 4.3% of about 1,000 blocks, and 4.8% without the mesh.

## What needed care

- **Releases without the mesh ban a peer for unknown messages.** A probe is therefore an ordinary ping with a marked nonce, which they answer as any other. In
  a rolling upgrade of 20 real nodes, no message was rejected. But a node that was rolled back banned four peers, which had not noticed its restart. Floods now go only over a connection whose link revision is known. In a second run, the node rejected 67 messages and banned nobody.
- **Deals and seals leave gossip**, which pays for the mesh: at the peak a node handles fewer messages than before. Nodes without the mesh would then pull every batch, so the
  distance to the nearest one travels in the probe replies, and authors gossip while there is one. Any peer can force that, at the old cost.
- **Scores can be faked by echoing.** A first design credited a link for timely duplicates, and judged the mesh by what links had delivered. A nearest peer could
  return what it was sent. Links are now credited only for what was new, and the mesh is judged by whether batches arrive before their blocks.
- **Refreshing all measurements kept all probed connections open.** Only the nearest twelve and the grid are measured again.
- **The mesh exposes equivocation.** Honest nodes flood a coalition's votes, and four of ten voters no longer certified two forks in any of 12 seeds, against 3 before. The test that
  expects a halt now has five of eleven, on links that allow no detour.

## The pace does not follow the mesh

The lottery follows the reported link delay, so voters could report the mesh's instead, without a new rule. Simulated with 100 nodes, independent links
of 0 to 2 s and 6,000 uploads a minute, one seed each, by dividing the report in `sign_delay_report`:

| reported delay | blocks | p50, p99 |
| --- | --- | --- |
| as measured | 1.94 s | 19.3, 27.4 s |
| half | 0.97 s | 14.0, 19.7 s |
| a sixth, which is about the mesh's | 0.46 s | 16.0, **234 s** |

Holders still talk directly, and the ledger's timeouts for them count blocks: 3 for the last standby, 6 for a seal, 12 for `Saved` and for a release. At a sixth they are
down to their fixed parts of 2.5 to 15 s, which is the likely cause of that tail. At half, a release is due after 15 s instead of 23 s, while sealers 2 s apart need up to 22 s (calculated). So the
report stays the direct delay. A later protocol version should record both delays, and gains at least 8 s on such links. On ordinary links the pace is at its floor already.

## What stands in the way

- A receipt is now mostly its eight or nine blocks of 0.38 s, and its tail their exponential spread. Only `lottery_mean_ms` and the ledger can change that.
- On a sphere, a block needs two crossings and finality three more, plus the wait for the running round. No route shortens a crossing there.
- Strangers can fill the voters' slots for observers. An observer without a link then pulls the batches of each block, which costs it a round trip.
- While a coalition that drops floods is new, batches are late until a block shows it. That is the worse p99 in the table.
- A coalition with the best links that delays only its rivals' candidates is not simulated.
