# A web page for clerks

## Problem

The first page was four forms over the API. Used in a browser as a records office would use it, it took one unnamed file
at a time, lost work on a reload, kept "valid" on screen under a different input, and showed "3 of 3 sealed copies" for a
file whose holders were all dead.

## Decisions

| question | options | choice |
| --- | --- | --- |
| What survives a reload | Ids only, in local storage: unsent files are lost, and 5 MB hold 60 receipts. Everything in IndexedDB. | IndexedDB. Contents have a store of their own, so a change of state does not copy them. A resend is free, so two tabs need no lock. |
| Stale results | Clear each result in each input's handler. One class that owns a result and aborts its task. | The class. Clearing alone lets a slow response appear under the next input. |
| Whether a file is readable | The ledger's list of copies. The gateway's probe of the holders. A read of 256 bytes. | The read. The ledger cannot suspend anybody while it has no quorum, which is when most copies are gone. The same bytes give a stranger's download its extension. |
| Names of downloads | A query parameter that sets `Content-Disposition`. The `download` attribute. | The attribute. With the parameter, anybody could link to `judgment.exe` on an office's own gateway. |
| The document's hash | `crypto.subtle`. A bundled library. 60 lines of our own. | Our own, compared with Node.js at 281 sizes. `crypto.subtle` is absent over plain HTTP and needs the whole file in memory. A library would make `cargo install` need npm. |
| Many receipts | One download each, which browsers block after ten. A ZIP archive. | ZIP without compression, checked with Python's `zipfile`. |
| Waiting for receipts | One long poll for each file. Short polls in turn. | Short polls on two connections. A browser has six to a host, so long polls would stop the uploads. |
| The price | A route that takes file ids, which needs BLAKE3 in the browser. The two prices, multiplied in the page. | The prices. The result is too high only for content that the account has under another name. |

A summary that stuck to the bottom of the window looked right in the code and covered the warnings that it pointed to in
the first screenshot. The list of chosen files scrolls instead.

One transaction for each upload passed the tests with three files. With 300 files, an immediate reload aborted the transactions
that had not run yet, and those files left the list without a message. A selection is now one transaction.
