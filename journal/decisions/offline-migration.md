# Old protocol versions are migrated offline

## Problem

A node ran versions 1 to 4, because a network could reach the next version only by running the one before it. That put branches for old
versions into about 60 files outside the ledger, and each new version multiplied the combinations. Six known issues concerned only those
branches. Deleting them needs another way from versions 1, 2 and 3 to version 4, for operators who do not trust each other and whose nodes
stop at different blocks.

## Options

None but the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Keep the engine as a follower of old chains, so that nodes that lag sync to the base over the network | It keeps finality without lock votes, and version 1's handover heights, which is most of what was to be deleted. |
| Let the first new block carry an `Activation` over several versions | That block's parent state is old, so tickets, the pool and the holder would run under the old rules until it exists. |
| Operators copy a base into `chain.restarts`, as after a lost quorum | Nothing checks the base. A wrong one drops a certified block and its receipts. Nodes that lag have no source for the blocks. |
| Each node refuses a base below its own precommit, without signatures | Safe, but a node with a precommit on a dead fork can never follow, and nobody knows when enough nodes agree. |
| Every node takes the highest final block among published snapshots | A certificate that only a dishonest node has seen may be higher, and a client may hold a receipt under it. |
| **A plan file with signed approvals** | Chosen. |

## The design

- **The base covers every certificate.** A certified block has the precommits of two thirds, and every later honest precommit is for it or a
  descendant. A node approves only a base that covers its latest precommit. Three quarters and two thirds share five twelfths, so one honest
  approver suffices while fewer lie. Both voter sets must approve if the plan crosses a handover. A precommit at or below the plan's last
  certificate, or on a fork that this certificate excludes, needs no cover.
- **An approval is a promise to stop.** All four earlier releases refuse to start while `conflict-evidence` exists, and nothing else stops all of
  them: they treat a missing chain or an unreadable mark as a lost disk, and vote again. So the command writes that file with a fixed text.
- **No signature is contradicted.** The migration gives the voter sets a new protocol version, and so new hashes. Votes sign that hash, so the
  existing restart path may reset the signing mark. Keys and weights stay, so light clients follow by the overlap of the signers.
- **One base wins,** because a node applies one plan and finality needs two thirds. A node may approve several plans. With one approval each, a
  first plan that was too low would have blocked the second forever. The price is a stall if two plans are both approved and the operators split evenly.
- **A kill is harmless.** `apply` appends verified blocks through the store's ordinary writes, and creates `upgrade-base` last. Until then the
  node refuses to start. The stored state stays old, and is migrated in memory at each start, until the first final block writes a snapshot.
- **The target is version 4, not 5,** so the result does not change with later rules, and the step to version 5 has one code path.

The three migrations run in a row, in the middle of an epoch, although each was written for the first block after a handover. No step needed a
change: a test migrates each version from six positions around a handover.

## Cost

Measured once on an idle machine with 32 cores: the release of version 4 builds in 101 s, and the three others in 112 s more, with their five slowest
crates unoptimized. Their tests took 92 to 169 s each on a loaded machine, and run in parallel with the rolling upgrade, which took 168 to 209 s.

## What remains

- A new archive node of a network that began before version 4 cannot download the blocks before the first snapshot that it gets.
- If precommits on two uncertified forks each have over a quarter of the weight, no plan is approved. The old release must then finish that round,
  which it can do only on nodes that have not approved.
- Replicas, staged uploads and spools are still converted when they are opened, by the readers of their old formats.
