# The catalog as a replay of its log

Status: in use. [As built](#as-built) has the results, and where the code departs from the design.

## The problem

The ledger orders an account's entries. Up to commit fe01e26, the catalog converted that order into times, and repaired the result with series, guards, provisional
times, intents, confirmations and adoption. Commits were a second write path. One round of fixes grew it from 4,193 to 6,480 lines, and
77 journal entries (model-labelled by title) have four causes in that design. The largest is a killed, resumed or late write that wins.

## The first proposal, and why it fails

It was: every change is a log entry, a version is a log position, and a commit is only a checkpoint. Resumed writes have a condition and
live ones have none. The catalog has one lifetime, so a missing part is an error. The check refutes the last two parts.

1. **A live write needs a condition too.** A sends its entry and is killed. B then writes the path and is saved. A's entry is saved last, and
   replaces B. That history is linearizable, but breaks the promise that a failed write replaces no later one. Positions that are assigned at the
   record instead of the save would not help, since a signed deal can be recorded for minutes.
2. **One lifetime does not exist under version 4.** Every stored file has the same term, so yesterday's checkpoint expires before today's file,
   unless each write copies the whole catalog. Readers must go on past an expired part.

| other option | why not |
| --- | --- |
| A rejected write counts as overwritten at once, and is acknowledged. | Counterexample: a lagging gateway loses an acknowledged write. |
| Order by the height at which each write began. | On paper: a kill and a rerun within one block tie, and every write needs a current read first. |
| Any entry for the path rejects, applied or not, so that no outcome depends on another. | On paper: retries of three writers can reject each other without end. |
| Retry without knowing the outcome, and let readers drop repeated write ids. | On paper: the repeat applies a second time once the first attempt has expired. |
| Checkpoints with two terms. | Needs a ledger rule and volumes of their own, and unabsorbed entries would still have one term. |

## The design

**Every entry has a condition**, `if_version`: the number of log locations that its writer has seen. A change applies if no version of its path has
been applied from that location on. A live writer retries a rejected change with a newer condition. A dead one cannot, which is all that is needed
against late writes. An unconditional write reads no path for this, only the log's length.

### Readers

`apply_entry(state, position, entry)` appends one immutable version for each change, with the status `Applied`, `Rejected` or `Undecided`.

- An unconditional write ignores the versions of its own session's earlier writes. Overlapping requests to one gateway thus need no retry.
- Any earlier record of the same write id at or above `if_version` rejects it. That makes duplicates harmless, and lets a resumed write cancel the attempts of its dead process.
- A missing location is a *gap* (`apply_gap`). A change whose condition spans a gap is `Undecided`, and a version below a gap is uncertain.
- An uncertain path is absent only if no part is unreachable and every candidate is a deletion or past its term. Otherwise a query returns an error. A path that was written after the gap is known.
- A history lists each write id once: its applied attempt, or else its last one as a version that was never current.

### Writers

| case | rule |
| --- | --- |
| new write | Take `if_version` from a view that is at most minutes old, and sync it to the spool before sending. Send an entry even if nothing changes, or the path to delete is absent. |
| conditional write | Evaluate `If-Match`, `replaces` and so on in the view of `if_version`. Refuse only from a current view. |
| its entry is saved | Replay the log up to it, and call `find_outcome`. `Applied`: acknowledge. `Undecided`: wait. |
| rejected, live | If it is unconditional, and an unconditional write that began later has been applied, acknowledge it as the version before that. Otherwise send the rejected paths again, with a new view. Read that view first, and then check that the client still waits. |
| resumed | If it was applied, acknowledge. Otherwise send one entry. A path that still meets the spooled condition gets the end of the log as its condition, and the others are history only. Report `409` for them once that entry is saved. Never retry. |
| killed `put` | Nothing is resumed. The user runs it again, and its files are not charged again. |
| renewal | A conditional write of the same content with the new deal. It repeats the file's older versions and its first receipt as history. |
| checkpoint | The state after a prefix of the log, without an unreachable location. Its files must expire no earlier than any deal or entry in it. |

"Began later" is a higher counter in the same session. Between sessions it is a `start_height` above an upper bound of the writer's own start. That
second case is optional, and both variants are checked. Without it, an upload that was delayed for an hour would replace newer content.

### Entry format

Borsh, encrypted as today. About 50 bytes precede the changes.

| field | type | |
| --- | --- | --- |
| `session_id`, `counter` | `u128`, `u32` | the write id |
| marker, format | `u32::MAX`, `u8` | see the next section |
| `attempt_nonce` | `u32` | Encryption is deterministic. Without it, a repeated attempt would find the earlier deal and get no new position. |
| `if_version`, `start_height`, `is_conditional` | `u64`, `u64`, `bool` | |
| changes | inline list, or listing | A change is a key, `is_history_only`, and no content or a deal with attributes. An attached entry omits its own deal. Buckets and renewal rules are keys of other sections. |
| facts | list | Deals, receipts, refunds and charges. They have no order and no condition. |

A *listing* is a sorted run in ordinary files, stored after the files that it names. The entry has its root pointer. Each path applies by itself, so
a reader evaluates a listing only for the paths that it looks up, and a checkpoint merges it. A missing listing is a gap. A large `put` and a bundle write one entry each, and
take their `if_version` just before it. So does a file above 4 MiB, after its receipt. Times are only displayed: a version has that of its block, and a renewal carries the original one.

### Under protocol version 4

No ledger rule changes. A position is a location's index in the log, with the entry's index in it. Unsaved and released entries have none, and delay nobody.

The log holds 512 locations, and a location is all of an account's entries in one volume and block. A gateway that writes to 40 volumes a block fills it in 13 blocks (calculated), as it does today.
Bulk writers use listings. A writer that cannot read some location copies the locations from there on, 28 bytes each, into the head as a *deferred* list, and absorbs them.
Readers treat that list as the start of the log, so an unreachable entry never blocks writes. A commit needs no `CommitWholeLog`, since all checkpoints of one prefix agree.

**fe01e26 must fail, not skip.** It skips only an entry that it cannot decrypt. A new entry has the same encryption, and its marker lies where fe01e26 reads the length of
`superseded_ids`, so it fails to decode. fe01e26 then reports an incomplete catalog, and its commits absorb nothing (test `entry_of_a_later_format_is_an_error_and_is_never_absorbed`).
An unreadable head is not enough, because fe01e26 only warns of one that lies below its own. So **a checkpoint never absorbs the last location with a new entry**.

### Import

1. The old evaluation stays as read-only code under `legacy/`. It yields the state before the first new entry: names, versions, deletions, deals, receipts and charges.
   All of it counts as lying below that entry's location, in the order of its times.
2. The first new checkpoint converts it. If the old state is incomplete, the head names the old head and defers the log, and the conversion waits.
3. fe01e26 can still write afterwards. Its unconditional entry is applied with its own position as the condition. Its conditional or resumed one is history only, as it has no complete view.
   Its commit wraps the new head as an unread file, and its own run counts as one listing at the position of its `CommitMark`.
4. An old outbox or spool entry has no `if_version`. It is resumed once: a path whose current version is older than the record gets the end of the log as its condition, and any other is history only.

## The check

`tests/write_model` is an exhaustive breadth-first search that calls the real `apply_entry`. Entries are delayed and saved in any order, and views lag.
A reader without a cache reads every path in every state. Monitors that share no code with the replay check:

- Results and reads are linearizable. That covers an acknowledged name that the network lacks, a refused write that takes effect, a deleted path that returns, and an unknown path that reads as absent.
- No write takes effect after one that began after it had failed, or after a later one of its session.
- Without an outage, a name is known until the parts that were stored with it begin to expire, and absent only once its file has expired.
- No write is refused without a conflict, and no running writer is deadlocked.

Each row covers all sequences of puts, deletions, creations, two-path puts and renewals by up to three processes, with and without `start_height`. A resumption may also use a restored spool, after the write has ended. None has a counterexample.

| writes | faults | scenarios | states |
| --- | --- | --- | --- |
| 2 | two kills, two resumptions | 100 | 299,015 |
| 2 | kill, resumption, release; a log of two locations | 100 | 352,452 |
| 2 | kill, resumption, abort, duplicate | 100 | 706,531 |
| 2 | kill, resumption, outage, checkpoint, expiry | 100 | 4,209,296 |
| 3 | kill, resumption | 1,250 | 23,647,037 |
| 3 | abort, duplicate | 1,250 | 33,871,355 |
| 3 | outage, checkpoint | 1,250 | 11,661,541 |
| 3 | checkpoint, expiry of two terms | 1,250 | 69,180,013 |
| 3 | release; a log of two locations | 1,250 | 8,354,108 |
| 3, of the first three kinds | abort, resumption | 270 | 9,238,938 |
| 3, of the first two kinds | kill, resumption, expiry | 80 | 23,741,165 |
| 4, of the first three kinds | none | 2,268 | 256,296,213 |

Those runs predate atomic writes, a sixth kind that CI's searches of two writes now include. That is 442 million states, in about an hour of CPU time: `cargo test --release -p zinvault-catalog --test write_model -- --ignored --nocapture`.
Two searches were stopped unfinished: two writes with seven faults at once, at 7 GB of memory, and four writes of all kinds.

CI runs two writes with each kind of fault, and the cases below. Each rule, when it is switched off, has a counterexample. The test prints them.

| without the rule that | violation | shortest history |
| --- | --- | --- |
| a live write has a condition | later write replaced | A is killed, B is saved, A is saved |
| a resumed write keeps its condition | deleted path returns | A, a deletion, A from a restored spool |
| a rejected live write retries | not linearizable | A is saved, B lags, is rejected and acknowledged |
| an abort ends retries | later write replaced | A is aborted, B is saved, A retries |
| a retry omits applied paths | not linearizable | one path of A is applied, replaced, and applied again |
| a retry needs a known outcome | not linearizable | A is applied but unreachable, B is applied, A retries |
| a write yields to its successor | later write replaced | one gateway's second request is saved first |
| a write replaces its predecessor | needless refusal | one gateway accepts A and B and is killed, A is saved |
| a conditional write has no predecessor | not linearizable | a creation replaces its gateway's earlier put |
| no write yields to a conditional one | not linearizable | A is acknowledged as preceding a creation |
| a resumed write never yields | later write replaced | A is killed, a creation and a put are applied, A is acknowledged as preceding the put |
| a refusal needs a current view | not linearizable | a lagging gateway answers `412` |
| an unchanged write has an entry | later write replaced; name lost | A is killed, a deletion of the absent path is skipped; a renewal has no entry |
| an acknowledgement needs a saved entry | not linearizable | a recorded entry is acknowledged |
| a resumed write saves an entry before a refusal | not linearizable | the dead process's retry is saved after the `409` |
| a resumed write renews its condition | name lost before its file | its old condition spans a location that then expires |
| a condition is recent | deadlock | the same for a live write |
| an unreachable location is a gap | not linearizable | a name reads as absent |
| an expired location is a gap | deleted path returns | the deletion expires before the put |
| expiry is no error | name lost before its file | an old entry expires, and hides a new name |
| a checkpoint stops at an unreachable location | not linearizable | the name is dropped for good |
| a checkpoint outlives its entries | not linearizable | a stored file's name reads as absent |

One rule was found by the search and not on paper. The draft let a resumed write yield to a later one. Two writes did not show the fault, and three did.
Seven single-line mutations of `replay.rs` were tried too. Three survived the searches with two writes, so CI also has six scenarios with three, and now fails on all seven.

## As built

`Catalog` calls the checked `apply_entry`, `evaluate_condition`, `find_outcome` and `find_successor`, with 96-bit hashes as paths. The loop around them is written twice,
in `writer.rs` and in the model, so `tests/write_order.rs` repeats the model's counterexamples on the real one.

| the design said | the code does | why |
| --- | --- | --- |
| The current version is the last applied one in the replay's state. | An applied change becomes a record with a rank: its block's time, or 1 ms above the position before it. The greatest rank is current. | The B-tree, its merges and all released runs stay as they are. Expiry therefore keeps the earlier rules for hiding names, which a seeded model tests and the exhaustive one does not. |
| Versions are stored by path. | One record for each location has its entries' ids, key hashes and results. | A condition spans a few seconds, which is one block of the newest run. By path it would search every run. |
| A listing is a run of many files, evaluated for each look-up. | A listing is one file of about 2 MiB, and its entry is attached to it. It is a run if no key is rejected, and is copied into records otherwise. | The file and the entry are saved together, so `put` waits for one upload instead of two. |
| An unchanged `put` appends its listing again. | It lists key hashes only: 12 credits a path instead of about 400, and merges never copy them. | A nightly run over a million files. Ranges of paths would be cheaper, but reject writes to paths that `put` does not have. |
| A renewal is a conditional write. | It repeats records with their old rank, which needs no condition. | It cannot replace anything, and no longer makes a resumed upload fail. |
| Between sessions, a write yields to a `start_height` above a bound of its own start. | That bound is the block of its own first attempt. | A height that is read from a lagging node could be too low, and lose an acknowledged write. |
| A large file gets its entry after its receipt. | It is attached, and yields as above. | One path for all sizes. |
| A checkpoint never absorbs the last new entry. | It includes that location, and the ledger keeps it too. | Otherwise the last entry could never be renewed. |
| Old spooled writes are converted. | They are sent in their old format. | Two spooled writes of one path need the old rule to stay in order. |

A commit of fe01e26 that lands between a new writer's read and its entry does not fail that entry's condition. An account's programs are upgraded together.

**Import.** The old code's own tests recorded 200 states, with all that it read from them. The new code reads the same from each, before and after a checkpoint.
That found one difference: version 2 left a flag in some times. `tests/legacy.rs` keeps the 85 smallest of distinct tests.

### The wait of a named upload

The guess that an entry is final about k blocks before its receipt was wrong for version 5. Finality advances several blocks at a time, so both often arrive together.
These are the differences between the median waits of named and of unnamed uploads in one run, on 14 operators with ordinary links, in three runs each.

| how the writer learns its result | 600 names a minute | 40,000 a minute |
| --- | --- | --- |
| it does not (the old model) | -0.24 to +0.01 s | -0.16 to +0.06 s |
| It polls the final state, and then fetches the new entries (commit a2bfc6f6). | +0.15 to +0.42 s | +0.16 to +0.45 s |
| It polls the tip at its nearest node, fetches entries at once, and proves one of those states with the receipt's headers. | -0.13 to 0.00 s | -0.13 to +0.06 s |

The last row's p99 differed by -0.05 to +0.88 s, and the old model's by -0.08 to +0.31 s. A receipt that proves none of the polled states falls back on the second row, which is the likely cause (not measured).

Readers could instead let an entry ignore all that was recorded after it, which needs no read. A killed writer with a slow save would then replace a write that began a second after its end, so that was not built.

### Other figures

Old and new were run alternately, three times each. Adding 100 files to a million costs 50,368 credits instead of 52,720 at the median, and takes 15 ms instead of 34.
`put` of 10,000 small files on ordinary links takes 15.7 to 20.2 s instead of 19.4 to 24.6. A page of 1,000 among 10,000 entries is slower: 0.87 to 1.05 ms instead of 0.71 to 0.86.
Names add 1.89% to a filing's price instead of 1.68%.

### Size

The catalog had 6,480 lines, and has 6,250. The aim of 4,500 is missed.
The B-tree has 1,170 lines, records and queries 1,400, readers of earlier releases 900, and renewal 290, none of which the write model affects.

## Costs and limits

- An acknowledgement needs the entries between `if_version` and its own. An unnamed upload skips that, as its path is its content's id.
- A race of two gateways for one path costs the loser a standalone entry, and another upload's wait. With n of them, the last may need n attempts.
- A write that is resumed after any other write to its path, an unchanged `put` included, gets `409`. The next command no longer publishes a killed one's changes.
- An abort counts from when the gateway sees it. Until then the write is concurrent with later ones.
- A name can become unknown, never wrong, shortly before its file expires: when an entry that was stored within minutes of it expires first, and no checkpoint has absorbed them.
  Entries with a day more of term would close that, and need a ledger rule. Expired names leave the listing with their part.
- After a crash, each resumed upload reads all entries since its acceptance, so the cost is quadratic in the spool: about 15 s of CPU time for 15,000 (estimated).
- Not modelled: a checkpoint of several runs (an expired run is a gap, and a merge may drop only an expired prefix, which raises the horizon), listings as files of their own,
  the deferred list, the import, key rotation, charges, and the choice of `NAME~2`. Histories have at most four writes, and states are compared by 64-bit hashes.

## Further measurements

`cargo test -p zinvault --test cluster names::measurements -- --ignored --nocapture` measures the first three rows on five operators: one run of a2bfc6f6, in the test profile on a loaded machine.
The others are from three runs on a quiet machine with 14 operators, ordinary links and one sealing round, with `zinvault bench --phases 600:20 --migration-phases 40000:20 --mean-size 2000 --migration-mean-size 2000`.

| figure | measured | target |
| --- | --- | --- |
| From an S3 200 until a polling reader of another gateway has the new content | at most 114 ms | 2 s |
| What S3 names add to the price of 135 documents of 32 KB, filed one at a time | 1.89% | 3% |
| Checkpoints for each of those uploads | 0.015 | 0.04 |
| Median wait of one account's 40,000 named files a minute; of unnamed files beside them | 1.87, 1.61, 1.61 s; 1.81, 1.60, 1.74 s | within 10% |
| Their p99 | 3.23, 2.34, 2.48 s; 2.35, 2.27, 2.45 s | |

`cargo bench -p zinvault-catalog --bench catalog -- 10000 1000000` adds 100 files 200 times, each time with an empty
cache, and with the stored files in memory instead of on a network. The large catalog is in the middle of its
merges. Each figure is the worst of three runs of a2bfc6f6.

| entries | credits: median, mean, maximum | time: median, maximum | peak heap | read: median | page of 1,000: median, maximum |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 50,000; 148,000; 2.2 million | 8; 63 ms | 11 MB | 5 MB | 1.1; 2.6 ms |
| 1 million | 50,000; 363,000; 2.2 million | 16; 83 ms | 12 MB | 31 MB | 3.7; 5.1 ms |
