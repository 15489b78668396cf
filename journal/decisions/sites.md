# Public collections

## Problem

A path needed a token that can also spend the balance, and a file id gave `application/octet-stream`. An office could not link to its records.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| What does a prefix cover? | A whole directory, and an account's site must state it. | A plain string prefix lets `deeds` publish `deeds-sealed`. A default of everything turns a forgotten line into a leak. |
| What is shown inline? | PDFs, raster images and plain text. A type with a comma is never inline, since browsers use its last member. | HTML in a sandbox: the gateway's origin also has the page on which tokens are entered. |
| Is a withheld file listed? | No, nor a directory that has only such files, because its name may be the sealed case's. A cursor names only a listed item. | Listing it with a mark. |
| How are links formed? | Relative, so no proxy needs a setting for them. An upload's `Location` stays absolute for programs that append it to the gateway's URL, and takes `X-Forwarded-Prefix`. | A configured public URL, which fails for a gateway with two. |
| May a CDN keep files? | Only with `cache_max_age`. | A default lifetime, which would delay every withholding order unknown to the office. |

A page checks the orders of its files in one batch, or not at all while the [lease](read-cache.md#orders) shows that nothing is withheld.

## Limits

- A manifest has no expiry dates, so its site lists a file whose term has ended. Reading it gets `404` once its volume is gone.
- An account's site needs a current catalog, and so answers `503` while a third of the weight cannot confirm the last final block.
- A page reads at most 200,000 entries. A directory with a longer run of expired or withheld files gets `503`.
