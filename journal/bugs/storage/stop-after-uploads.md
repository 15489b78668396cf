# A node that is told to stop first saves its uploads

## Problem

SIGTERM stopped a node at once. The deals that it had acknowledged then lacked a copy, were released, and had to be sent again, at every
restart of every operator.

## Options

| option | result |
| --- | --- |
| Report a full disk, which closes the operator's open volumes | Rejected on paper. That record charges the disruption budget and ends a founder's retained weight, so each rolling upgrade would cost its operators. |
| A ledger record for maintenance | Not built. It is needed for absences of hours, and needs limits on the weight that is away. |
| **Refuse new deals locally, and wait** | Chosen. The node waits until it has no reserved deal, and then until the deals that it seals up to that height are saved in a final block. |

The wait ends after six time units, when the chain pauses, or at a second signal, so a broken network cannot keep a node from stopping.

## What remains

A standby cannot refuse work, so deals that reach its volumes during the wait lose that standby. A gateway still stops at once: its spool
keeps the uploads, but their open requests are cut.
