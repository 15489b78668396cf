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
| A volume's holders keep its proofs | 0.9 MB a volume, 175 MB an operator | Chosen first. Once parity let a file outlive its holders, its history did not. |
| Its standbys and its shards' holders do too | nine copies: 0.6 GB an operator | Chosen. One of them exists whenever the file can be recovered. |
| Three more operators, by a hash of the volume id | six copies: 0.4 GB an operator | The history could still be lost while the file is not. |
| The events are part of the parity code | 0.3 GB an operator | Shards are sealed once, and the history grows daily. |

## Copying

Copying the log once during a repair is not enough. A holder that returns through a snapshot has a hole, and would pass
it on. Holders therefore merge their logs: at start, when the holders change, and for one volume in each block interval.
Equal logs cost one digest. Events are verified against the receiver's own headers, so merging needs no trust.

## Completeness

After a repair from parity, a history lacked its earlier events and gave no sign of it.

| option | verdict |
| --- | --- |
| A running hash in the volume's state | Shows that something is missing, but neither how much nor where. |
| A sequence number in each event | Exact, but changes the leaf of every kind of outcome. |
| A count in the state, and an outcome with the count after every eighth event | Chosen: 25 bytes a volume and an eighth more proofs. Events are proven and distinct, so a count is as strong as a hash. Omitting the outcomes only widens the gap. |

The count also spares traffic: a keeper whose log is complete asks nobody. Events before version 3 were never counted, and
the history says so.
