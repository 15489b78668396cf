# A chain that cannot run out of tickets

## Problem

Refresh work needed a closed volume. On a local network with a term of 45 s, the founding volumes expired while the only
client file was in an open volume. No voter had a ticket, and uploads could not make one, since a deal needs a block first.
The chain had halted permanently, with a paid file and all balances in it.

## The other ways

| way | answer |
| --- | --- |
| All client files are in open volumes | A job may cover the saved prefix of an open volume. Its windows are tickets only, and are not written |
| All client files have expired | The founding file |
| The founders have left, and the founding copies lie with operators that have almost no weight | Any voter may use the founding file |
| All voters exit, and lose their copies before their successors have weight | The same |
| The founding volumes expired under version 1 | The ticket is checked against the genesis document, not against a volume |
| No voter can read its window, so no block can record the loss | The founding file, 30 s late |
| Dead operators keep the weight of unrepairable volumes, which passes a third as the others expire | That weight ends after an hour of suspension |

## Options

The first plan was only to stop the founding volumes from expiring. That answers the second row and none below it. Since
every node has the founding file in the genesis document, the ticket does not have to depend on holding a copy. With that
one rule, leaving operators no longer keep a last copy for its tickets.

Making the founding chunk an ordinary ticket of every voter would have been simpler still, but blocks would then come from
it while there is useful work to do. With the delay it wins only when no ordinary ticket is due within 30 s.

A founder's starting weight used to lapse when the founding file expired, and now stays. After ten years it is negligible
on a busy network, and on an empty one the three holders of the first small file would otherwise be the majority.

## What remains

A third of the weight that dies at once still stops finality; that needs the restart without those operators.
