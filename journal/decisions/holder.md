# One holder for the node and the simulator

## Problem

The holder existed twice. The simulator's ran one repair at a time where the node ran four, picked volumes at random, had
no admission control and made no interim copies. Its clients had retry rules of their own. So 10,000 seeds tested code
that did not ship.

## Options

| option | outcome |
| --- | --- |
| Run the node's tasks on a simulated async runtime | Not built. The tasks read real files and seal real bytes, which is far too slow for 1,000 nodes. |
| Share more pure functions, and keep two loops | That was the state before. Every difference lay in the loops: order, concurrency, timers and retries. |
| One state machine with inputs, actions and one timeout | Chosen. A driver only moves bytes or models their cost. |

Admission answers at once under a lock, because a refusal under overload must not cost a round trip through a task.
Inputs only mark the machine as changed, and its duties advance at the next poll, so results that arrive together share
one batch.

An upload has a machine of its own, since a gateway holds tens of thousands and must not wake each at every block. Its
timeouts need both blocks and time: blocks alone would resend after 2 s once blocks are fast, and time alone would
resend throughout a stall.

## Work for each block

Blocks now come ten times as often, and three kinds of work grew with them.

| before | now |
| --- | --- |
| Spot checks and the search for lost replicas walked all of the operator's volumes at every tip. | They get the volumes that changed, from a comparison of two states that skips their shared subtrees. It needs no list of blocks, so it also covers reorgs and skipped views. |
| Every upload listed all open volumes of the network. | They are listed once for each tip at which an upload arrives. |
| An unrecorded seal record, and the progress of each repair, were signed again at every tip. | At most twice in a time unit, unless a reorg intervenes. |

The admission budget was one sealing window, which would have shrunk from 6 s to 0.25 s of sealing. It is now 0.6 time
units at any pace. None of these changes was timed by itself.

## What the shared code showed

All figures are simulated.

- The old simulator's spot checks succeeded whenever the holder was reachable, whatever the round trip. That alone hid the
  [storm on slow links](simulator-costs.md).
- With the real holder, a mass failure with reorgs on 20 nodes took 786 s to repair, above the test's bound of 780 s.
  [Repair deadlines](repair-deadlines.md) has the assignment that followed.
- A finished repair that was not yet recorded needed a free repair slot just to look its version up again, behind tasks
  of 100 s. This was found by reading, and such a task now takes no slot.
- The recovery check reported only its first finding, so a halted chain hid the loss of all replicas.

A wrong guess: one simulated deal was going to keep standing for eight uploads. Real admission would have treated about
8% of those deals as bulk files (calculated), and one batch for each 250 ms hid most of the network's messages. Each
upload is now one deal.

## Mutations

A mutation used to be a pattern for one line and needed a build of its own. Now it is a statement at the start of a named
function, behind an environment variable, so it survives edits and moves and all share one build. Eleven took 191 s with
that build on a busy 8-core machine (measured). Switches in the shipped source were rejected, because they would put a
way to disable each safeguard into the node.
