# Tokens with limited rights

**Problem.** A model tester who played a court's integrator found that every token had all rights of its account. One clerk replaced another's filing, nothing
said who had done it, and the only spending limit was one ledger account for each clerk.

## Checks that a handler cannot omit

A table from routes to scopes cannot check a path that is in a body, or a file id that needs the catalog. So a token yields a `Caller`, which has no key, and only a call
that names a scope and a path or a file yields the `Grant` that payments and reads take. `submit_upload` checks the path once more. S3 has a table, since `s3s`
knows each operation and its path before the handler runs; an operation without a row is refused.

An order needs all paths of its file in the prefix. With any one path, a clerk could upload another department's public file under its own prefix, and then withhold it.

## A secret that is not stored

SigV4 needs the secret itself. Options: store it (the file becomes a secret); a gateway key in `data_dir` (a backup has both); derive it from the account's key, whose
holder has all rights anyway. We chose the last. Cost: after a key rotation, S3 needs new tokens.

Revocation costs one `stat` for each request with a created token. A poll would leave a window after the command returns, and a control socket needs a running gateway.

## An exact budget

| option | why not |
| --- | --- |
| Sum the catalog's versions | It lacks pending uploads, deletions' prices and fees, and is unreadable in an outage. |
| Put the reservation into the spool record | It saves a sync, but copies and orders have no record, and ended uploads need a log in any case. |
| **A log of reservations, keyed by the spool record** | Chosen. One more grouped sync before the acceptance, only for tokens with a budget. |

A reservation is durable before its record, and is settled before that is released. A start thus returns exactly the reservations without a record.

The test sends 20 concurrent uploads with a budget for 5, kills the gateway twice, and compares the count with the account's balance. The first version counted
quoted prices, and was 4,602 of 191,488 credits short in one of three runs. The wrong guess was that a resumed upload pays once: three of five had paid for a
second catalog entry, because they looked for their first in a view from before their receipt's block. They now wait for that block, and the budget counts each
entry that is really sent. The count then equalled the balance's change in 8 of 8 runs.

**What remains.** Compactions belong to no token. Several gateways do not share a budget or a revocation.
