# One catalog for each account

## Problem

The [manifest chain](manifests.md) was tried as a records office would use it. One expired manifest disabled `put`, `ls`,
`restore` and `renew`. Gateway uploads and replaced versions were in no manifest, so they were never renewed. Names were
public. The replacement had to take 10 million entries, a commit from a gateway every half minute, several writers, S3's
ordered listings and key rotation, with nothing on the ledger but version 1's one pointer for each account.

## Options

Only the last was built. The figures for the others are calculated.

| design | why not |
| --- | --- |
| A log of segments, indexed in a local database | A new machine reads 4 GB before its first look-up. A gateway adds a million segments a year, each needing renewal. |
| A copy-on-write B-tree | One file rewrites ten blocks of two indexes. A lost race pays for all of them again. |
| A merge tree that merges whole runs | The mean is good, but one commit of 100 files pays for 4 GB. |
| A merge tree with merges in steps of 2 MiB | Chosen. The cache is immutable files, so processes share it without a database or a lock. |

Four decisions removed most special cases:

- **The greater value wins**, and a value starts with its time. Runs then have no order. A crash may repeat a commit, and
  a writer that cannot read the head stores a new one that names it, for a later writer to merge. Commit order was the
  first idea. It is wrong for two gateways: the later `PUT` can be committed first.
- **A renewal writes its file's records again.** Every live record is then in a file that outlives it, so the catalog needs
  no renewal, and an expired catalog file is simply empty. A run states its latest expiry, so that a false "not found"
  before then postpones a merge instead of dropping records.
- **A block's key is a keyed hash of its plaintext.** A repeated commit has the same bytes and is paid once, and a quote is
  the commit without its uploads. A rotation encrypts one head again, and the old key learns nothing later.
- **Entries are written after their receipts.** A manifest was stored beside its files and could list a failed upload,
  which hid the last good version. The price is one more receipt time at the end of each `put`, also for a single file.

## Measured

Adding 100 files, 200 times, with the files in memory and an empty cache each time. Worst of three runs on a 32-core
machine. The two large catalogs are in the middle of their largest merge, which is the most expensive state.

| entries | credits: median, mean, max | ms: median, max | heap MB, max | MB read: median, max |
| --- | --- | --- | --- | --- |
| 10,000 | 50,552; 148,496; 2,532,259 | 17; 165 | 11 | 4; 9 |
| 1 million | 51,908; 517,423; 2,495,202 | 27; 157 | 13 | 40; 71 |
| 10 million | 52,182; 521,726; 2,501,877 | 32; 144 | 14 | 48; 79 |

A new machine reads two whole files of each large run for one look-up. Reading 1 MiB segments would save a quarter
(calculated), so it was not built. The mean of 521,726 credits is 1.8% of the price of 100 files of 280 KB.

## What failed

- Scanning each upload for keys on a blocking thread spread their starts, and 400 uploads made 439 queries where the test
  allows 200. Content of up to 1 MiB in memory is now scanned in place.
- A `put` of 200,000 files, killed during a commit, paid 0.64% over its quote: the next process merged the interrupted
  batch with newer records, so its parts differed. A batch is now marked on disk and repeated as it was. The next
  run still paid 0.23% over its quote, for a reason that is not known. That is the price of about three parts. Two causes would fit, and neither is confirmed.
  A refund was then missing from the batch on disk, so the repeated parts differed (fixed; `resumed_commit_with_a_refund_pays_once`).
  Or the kill added an eighth commit, which starts a merge.
- Resuming a batch first dropped each record that was already published. That undid a renewal's repetition of records.
  Only a whole batch now counts as published.
- That `put` peaked at 380 MiB, against 265 MiB with manifests. Records in memory now have one allocation, commits have
  30,000 files instead of 50,000, and 24,000 files are pending instead of 35,000. Together they give 271 MiB.
- Deciding a tree's shape at `restore` by the newest entry fails when a file becomes a directory and then the same file
  again, which `put` sees as unchanged. `put` now deletes the contradicted names.

## Two directories of one name

A warning alone still hides the first tree, and refusing breaks scripts. Always adding a suffix splits a tree that was
only moved. So each entry has a hash of its local path, and `put` takes `NAME~2` only if it would otherwise replace
different content from another local path.

## Files that are still being written

Leases and `/proc` show open writers, but miss other hosts and would refuse every log that a service keeps open. `put`
requires 2 s without a change before it pays, and checks again at the receipt. A writer that pauses for longer costs one
deal, but its prefix gets no name and the command fails.

## Dates of files that only a manifest lists

Such a file stayed listed after it had expired, dated 1970. Writing its dates when a commit absorbs the manifest would miss
the catalogs that have absorbed theirs already. The manifest's own expiry is only an upper bound, since it may list older
deals. So listings look up each deal, in growing batches, and cache it until it expires. The cost for large listings is not
measured. `ls` at first still showed no mark, because it read the clock before the look-up.
