# A name is as durable as its file

## Problem

With the [first catalog](catalog.md), a name lay on one gateway's disk until its next commit, and writers' clocks ordered the
changes. Each of these lost an acknowledged name on a local network: a gateway that never returned, an empty balance, a
slow clock, and a write that equalled its gateway's stale view. A commit for each document also added 28% to the price of
32 KB files, and caused about a third of all records.

## How an entry travels

Only the last option was built. The other figures are calculated for 333 uploads a second.

| option | added for each upload, on every node |
| --- | --- |
| The entry's bytes in the block | 110 to 300 bytes of gossip, and blocks are pruned, so it needs a second store |
| A second signed deal in the batch | 212 bytes, a signature (0.008 core), a replay id, an index row and a second query. A holder could record one deal of the two. |
| A hash and a size in the file's deal, and a second leaf in the volume | 37 bytes and two hashes |

Staging, sealing, standbys, parity and repair see an ordinary leaf. A holder returns the entry's proof with the file's, so an
acknowledgement needs no further request and the index no row.

The first encoding flagged the entry in the deal's `size`. But a valid batch of version 2 may contain any bytes in an
unacknowledged deal, so one holder could have made new nodes reject a valid block. Batches now list the entries after the deals.

A file disguised as an attached entry gains what joining two files gains: it has no id in the index and no receipt. A
standalone entry priced by bytes alone would buy a whole chunk, and so a lottery ticket, for one credit. It pays an eighth
of the price per file.

## The log's length

The plan was 64 locations, one running hash, and a commit at 32. An account with a tenth of the peak sends 9 MB/s, which spills
into several volumes: up to four locations in each block of 0.47 s. A commit takes two steps of about 8 s, and the log must
hold what arrives during two commits. In a simulation of that case with three writers, the log reached 272 locations, with
30 commits for 3,000 locations. So the limit is 512, and a commit starts at 64. Locations have 28 bytes, so 9,000 accounts
take 8 MB of state on average and 129 MB at worst (calculated).

One running hash shows that an entry is missing, but not which of 64 volumes' holders lied. Each location has its own digest.

Three writers that all commit at the threshold pay three times. The one whose entry starts the 64th location commits, and
the others wait until 192 to 256. A writer reads the log's length at every 16th of its locations, so idle accounts cost nothing.

## Order without clocks

The tree merges by "the greater value wins", which keeps commits repeatable, so the order had to become a time. Each position
gets its block's time, or a millisecond more than the one before. A commit does not know its position while it writes its
files. Its values carry a provisional time, which readers replace from the ledger's mark. A commit that loses a race thus
still pays only for a new head.

Conditions were to be evaluated by every reader. That would put S3's rules into the stored format, and an `If-Match` would
turn false once the entry that it matched has expired. The writer evaluates the condition, and the entry says only "unless this
path has changed since". A refusal first asks nodes whether a change of the account is still waiting to become final.

## Results

[A later entry](catalog-as-log-replay.md#further-measurements) has the measured times and prices. With the store in memory, names add 2.05% over 1,024
documents, which includes the first merge. Each further tier of merges, at eight times as many documents, adds about 0.9
points (calculated), so an account passes 3% somewhere after 4,096 documents.

A recorded history of three gateways and `put` was linearizable: 544 operations with 149 acknowledged changes, while
gateways lost their disks, clocks were eight minutes apart, deals were released, the key rotated and the balance ran out.

## What failed

- Marking every adopted commit as late changed its head, so a killed `put` paid for that head twice. It is now late only if
  it would replace a newer change.
- Without a log, a conditional write whose commit outlived its caller was evaluated again as a repeat, and reported as
  applied. A repeat now restates the first outcome.
- `put` of a single file names it before its last check for changes. If that check fails, a second entry restores the path.
