# An independent check of version 5

The project's tests share their authors' assumptions. A model that wrote none of the code therefore used the product as the manual describes it,
and checked a record of clients' requests against the promises. Its scripts are not in the repository, so that they stay independent.

## Promises under faults

Seven operators, three gateways and the clients shared four cores of a loaded machine, with the dev profile. About 100 workers used HTTP, S3 and the
commands, with bundles, private files, conditional writes and withholding. Each request and response was recorded, and so was every final block.

| run on 318f3195 | duration | faults | events | violations |
| --- | --- | --- | --- | --- |
| Kills, pauses, partitions, a lost quorum, a crash of all processes, old and empty disks of nodes and gateways, flipped bits, slow disks | 300 s | 52 | 38,790 | 0 |
| A rolling upgrade from fe01e26 by SIGKILL, with 302 blocks of version 4 and 647 of version 5, beside such faults | 230 s | 41 | 31,942 | 0 |
| Links of up to 40 ms, a lost disk of three, an overrun maintenance, old and empty disks | 200 s | 27 | 9,592 | 0 |

The 75 checks cover these promises. Eleven corruptions of an earlier record were each reported.

| promise | check |
| --- | --- |
| Nodes agree on final blocks | Every reported final hash and every receipt's block lie on one chain |
| A receipt means three copies | Three distinct operators have seal records on the ledger, and sampled copies pass an audit at the end |
| Work is tied to paid files | Each block's ticket is of an earlier paid deal or of the founding file |
| A read is exact or an error | 19,168 reads had the uploaded bytes. No saved file was reported as absent, or was unreadable at a healthy gateway while at most two nodes were down |
| Copies recover | Sampled files have three copies and a complete history at the end |
| An accepted upload ends, and is paid once | No `404` after a `202` unless the gateway lost its disk. Statements sum to the balances |
| Names are consistent | No stale read after 5 s, one winner of a condition, bundles whole or absent |
| Secrets stay secret | No plaintext's id is on the ledger, and withheld files get `451` |

The record does not cover dishonest operators, wrong clocks, power loss or the production profile's times.

- **Not counted as violations.** Commands failed while too few nodes answered. A client of fe01e26 failed four times on a catalog that a new gateway had written, as the manual warns.
  Statements had `unlisted_deals` in six accounts. Gateways ended with up to five pending uploads, which the check attributes to abandoned multipart uploads without proving it.
- **One check was narrowed.** In a run on 80d7bf24, a request without a token got a later account's receipt while all nodes were down. That is the documented
  fallback to the gateway's own receipt, so the check now allows it in that case.

## Use as a new user

On 80d7bf24, unless a row names another commit.

| subject | result |
| --- | --- |
| A fresh clone | `scripts/demo.sh` works at 83e059cb. `cargo test --workspace` passes 1,515 tests at 1a51dd50, in 64 minutes on four shared cores |
| Outside the checkout | The binaries from the release archive (83e059cb) and from a local git URL (db80c5c9) store, verify and read a file. The tutorial works as written, on another port |
| The receipt's specification | A verifier of 81 lines, written from that page and the vectors alone, worked at its first run. It accepted all 8,741 receipts of the three runs. None had a trust step, so that part is untested |
| Bags | Every valid bag of the Library of Congress's conformance suite is accepted. Invalid ones are accepted only for a byte order mark or white space in `bagit.txt`, or for paths in `fetch.txt`, which is ignored |
| Fixity reports | They are valid under the PREMIS 3.0 schema. After five kills with torn last lines, a report had each of 6,000 files once. With all processes on four cores, 620 files of 20 KB a second were checked, and 490 with `--full` |
| A damaged copy | The holder usually heals it before it answers. After 100 KB of 3, 9 and 8 packs were overwritten, reports had 0, 2 and 15 failed files, and the next ones none |
| Private files | They stay readable after five rotations, and with one node and no catalog. An old key reads no later file |
| `restore` | It keeps empty directories, and times from 1938 to 2191 to the nanosecond |
| Maintenance | The slowest of 273 receipts during an absence of 45 s took 1.85 s, against 1.65 s before it |
| Configurations, keys and receipts in other encodings and line ends | Each is read correctly or refused with its cause |

## Bugs found

Each is fixed. All but the CSV fix were tried again by use.

| bug | how it showed |
| --- | --- |
| [An exported key became public](../bugs/uploads-and-reads/exported-key-becomes-public.md) | `export-key` into a directory, then `put` of that directory |
| Misspelled `encrypt_prefixes` protected nothing | A backslash, a trailing space, another case, another Unicode composition |
| [A forked Python child deadlocked](../bugs/other/forked-child-deadlocks.md) | 1 of 1,394 forks before the fix, and 0 of 5,268 after it |
| [A restored bag was invalid](../bugs/catalog/restored-bag-is-invalid.md) | The bag was stored again without one file |
| A site's directory page refused shared links | `?utm_source=` gave `400` |
| A CSV cell could be a formula where semicolons separate cells | By reading; no such spreadsheet was run |

## Changed tests

Every change of an existing test from 83e059cb to d9df88e1 was read. Three that were less strict were then restored: the upgrade tests had lost their torn writes,
tests that expect no deal accepted a released one, and two assertions had become waits. These remain:

| commit | what the test no longer shows |
| --- | --- |
| 11946679 | The known-issue test of an unpaid name takes any timeout for that issue |
| e3d48aa4 | The mock waits for the subscription. A client that subscribes late gets no push for earlier blocks, and needs a holder |
| fcceba67 | Peers no longer dial each other. Redials from one address can take the handshake slots that a probe needs |
| ec160f11 | The disk monitors are stopped. A measurement can miss a concurrent write for five seconds |
| ab56a151 | The parity test adds volumes after 20 s without a group, so eight files need no longer suffice for one |
| 90ea3da8 | An outsider's request is repeated if its connection closes |
| 12dc9347 | The counts of link delays are the same, but each delay is 750 ms instead of 400 |
