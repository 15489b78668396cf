# Blocks as fast as they travel

## Problem

An upload waits for about eight blocks. On 1,000 real nodes of version 4 they were 0.36 s apart, although one reached 90% of the nodes in 0.13 s, and the slowest 1% of the uploads
differed mostly by long lottery intervals. *Burial* is the time from a block's first adoption until the sixth block above it is certified on a node. The main job's targets
need a p99 of burial near 1.5 s on independent links of 0 to 200 ms, 2.7 s on the sphere, and 1.2 s on a sphere of 0 to 50 ms.

A shorter lottery mean L is not enough. Six exponential intervals have a p99 of 13 L, and a dishonest witness can use every ticket that is due before the next rank signs. So
[grinding](grinding.md) grows as L shrinks, and it had no margin: 32.9% of the blocks for a fifth of the weight, against a limit of 33.2%.

## Design

| part | why |
| --- | --- |
| Timeouts count round trips between operators, not blocks | A [faster pace without that](near-mesh.md#the-pace-does-not-follow-the-mesh) had a p99 of 234 s |
| Tickets with a score of up to 3 are all due at once, and the witness takes the best that arrives within a window | The interval no longer depends on the draw at 95% of the heights |
| The window is 3/4 of the witness's own vote step | A quorum's votes measure a crossing of the network, on one clock, and a minority cannot forge them. The ledger needs no second report |
| A block with any other ticket is held back while a prompt candidate exists | A dishonest witness has a prompt ticket at 45% of its heights, however long the timeout is |
| The VRF's input is the parent's hash and the ticket, and its proof signs the block | Variants of a block gain nothing. The library signs extra data in the same 96 bytes, so the header is unchanged |
| Upload tickets come from the parent's deals, and a refresh window's length from the interval before the parent | See below |
| Witnesses without a recent vote are skipped | On 100 real operators with ten frozen, their timeouts had set the p99 |
| Voters pause up to 0.2 s between rounds | Without it, 200 simulated voters ran a round for each block: 0.26 core instead of 0.11 |

| rejected on paper | reason |
| --- | --- |
| A reported crossing time in the ledger, with L following it | It keeps the exponential spread, and needs a slow decrease against oscillation |
| A window measured from the candidates' arrivals | Only those before the block are seen, so it shrinks by itself, and a near coalition supplies most samples |
| Taking the first candidate | A coalition near the witnesses would win whenever it has a prompt ticket |
| One witness for several heights | It then takes nearly all of them: 36% |
| A gap of two timeouts before late tickets, instead of the hold-back | Each height without a prompt ticket would take about 0.9 s longer |
| A threshold of 4 | 1.8% of the heights are late instead of 5%, but a grinder gets 37% |
| A timeout of two crossings for every witness | It saves only 0.2 s for each frozen one, and 1% of the real nodes lag by more |

## Results

Simulated with `latency --nodes 120 --operators 120 --blocks 5 --uploads-per-minute 1500`, one seed each, with `--protocol-version 4` and 5 of commit 206912e6. Receipts also gain
from version 5's [preseals](preseal-records.md). A p99 of burial rests on 150 to 400 blocks.

| links | block interval | burial p50; p99 | receipt p99 | forked heights | cores |
| --- | --- | --- | --- | --- | --- |
| 0 to 200 ms, independent | 0.36 to 0.14 s | 2.2; 4.5 to 1.07; **1.74** s | 6.6 to 3.2 s | 0.3% | 0.074 to 0.136 |
| 0 to 200 ms, sphere | 0.39 to 0.25 s | 2.8; 4.1 to 2.15; **2.63** s | 6.6 to 4.4 s | 0.4% | 0.088 to 0.115 |
| 0 to 50 ms, sphere | 0.39 to 0.13 s | 2.5; 3.8 to 1.10; **1.65** s | 4.8 to 2.1 s | 0.8% | 0.081 to 0.142 |
| 0 to 2 s, independent, clients too; `--blocks 12` | 0.34 s | 2.5; 4.9 s | 26 s | 0.2% | 0.099 |

The parts were measured singly only as far as this:

| change | gain by itself |
| --- | --- |
| The lottery and the window (before 1ebd8930, without the pause), 200 voters | Burial p99 4.8 to 1.3 s on independent links, and 4.8 to 3.3 s on the sphere |
| The pause | It costs about 0.2 s of burial at the median on independent links. The two runs differ in size |
| Skipping absent witnesses | With 20% frozen, blocks took 0.16 s instead of 0.14 s on independent links, and 0.28 s instead of 0.25 s on the sphere. A timeout for each would add 0.125 s (calculated) |

On [1,000 real nodes](version-5-at-full-size.md) whose hosts lost 23% of their CPU time, the first version had blocks of 0.24 s on independent links, where version 4 had 0.45 s on the same hosts.
The mean node used 0.365 core instead of 0.29. 2.9% of the heights forked, and on the sphere 8.5%, with blocks of 0.47 s. Upload tickets won 1% of the blocks, against 1.9%.
A block crossed that sphere in 0.4 s, which the fixed waits for prompt candidates and for the first witness did not cover. Both now stretch with the vote step. That is the likely cause of the forks; it was not traced.

## The adversary

The simulator's grinder knows these rules. It chooses among its own prompt tickets or the honest ones by the next challenge, looks two heights ahead, and shows its block to the next witness
before the honest producers, so that the window ends without them. With a fifth of the weight on ten nodes it got 30.0% of 8,143 blocks. On 30 nodes it got 32.1% on independent links and
32.3% on the sphere, each with a standard error of 1%, which leaves no proven margin to the limit.

**The wrong guess** was that a challenge without the block's contents leaves a producer nothing to vary. It lets a producer that colludes with its witness know the challenge *before* it chooses the contents.
It could then record a staged file whose chunk wins, or set the length of everybody's refresh window by its timestamp: about 4.6 more points (calculated). So neither of those chooses
the child's tickets, and holders record their copies one block later. The simulator's operators have too few tickets to show that attack, so a ledger test checks the rule.

**One such choice remains.** A block that has a holder's seal record removes that holder's upload tickets, which rescales its other ones. So a colluding producer gets two draws for each member that is sealing.
In a ledger test with one of seven operators, that raised its wins of the next block from 58 to 105 of 400. Where few operators seal at a time it matters less, but the simulated grinder does not use it,
and with it the limit of 33.2% is probably exceeded in a small network. A ticket's odds [now follow the state before the tip](grinding.md#the-contents-of-a-block).

## What failed

- **The hold-back split the network.** Nodes that got a late block before the prompt candidate built on it, and the others waited four timeouts, which is 16 s in a new network. An extension by the next first witness now ends the wait.
- **A restored block counted as prompt.** At the cap with an exact quorum, the restarted voter then prevoted another fork in every round. One of 120 seeds of `random-faults` found it.

After both fixes, that seed, 120 new ones of `random-faults` and 40 of `partition` had no violation. Before them, 40 of `partition`, 16 of `upgrade`, and 8 each of `membership`, `backdating` and `double-signing` had none.

## What stands in the way

Later entries take up [distant operators](distant-operators.md), [the sphere](sphere-finality.md), [slow links](route-timeouts.md) and [the conflict wait](conflict-wait-spacing.md).
Storing headers without their derivable fields would leave about 310 of 640 bytes a block, and 7.5 MB a day at 0.14 s (calculated). That still misses the target, and was not built.

- **Odds depend on links.** A tenth of the operators at 200 ms from everybody got 15% of its share of 1,462 blocks, and 42% in version 4. On ten nodes, a junk miner with a fifth of the weight got
  21.3% of 9,301 blocks, and from 13% to 29% in single seeds. Its links are the probable cause, not its junk. A longer window buys fairness with seven times its length in every receipt.
- **Upload tickets are late** on real nodes, since their copy is committed before the candidate exists. The target is 3% of the blocks. A notice of a good ticket, for which the witness waits, is not built.
- **The minimum delay and the pause** make up burial on fast links, and CPU time sets both.
- **On the sphere** a block needs two crossings, and its certificate about four more. Collectors of votes were not tried.
- **A witness that froze within the last 2k blocks** still costs a timeout, which is 3 s on slow links. With ten of 100 real operators frozen there, the p99 was 42 s.
- **Headers** grow with the block rate: at most 8 to 14 MB a day instead of 4.2 MB (calculated), against a target of 6 MB.
- With 30% of the weight silent, finality still takes its conflict wait, and a view still waits for the signing mark's sync.
