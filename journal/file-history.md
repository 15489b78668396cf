# Where audit and repair records live

## Problem

Nodes prune blocks after a day, yet a file's audits and repairs must stay available and provable for its whole term.
Headers are kept, and each commits to its block's outcomes, so an outcome with its Merkle path stays provable.

## Options

Calculated for 40,000 volumes, a daily audit of each copy (two outcomes), and about 400 bytes a proof.

| option | growth a year | verdict |
| --- | --- | --- |
| Only archive nodes keep them | none on other nodes | Nobody is paid to run one, so the history may vanish. |
| Every node keeps every proof | 35 GB on each node | Twice the file index's growth, for data that is rarely read. |
| Every node keeps all outcomes of all blocks | over 5 GB for audits alone | Paths need the other leaves too, and those grow with uploads. |
| A volume's holders keep its proofs | 0.9 MB a volume, 175 MB an operator | Chosen. It lasts as long as the file. |

## Copying

Copying the log once during a repair is not enough. A holder that returns through a snapshot has a hole, and would pass
it on. Holders therefore merge their logs: at start, when the holders change, and for one volume in each block interval.
Equal logs cost one digest. Events are verified against the receiver's own headers, so merging needs no trust.

## What is not proven

Completeness. If all holders omit an event, the client cannot tell. A running hash of the events in each volume's state
would reveal that, for 32 bytes a volume, but it changes the ledger's format and was not built.
