# The tail of `Saved`, and a migration, at full size

## Question

On 1,000 nodes, the slowest 1% of the uploads [waited 4.1 s for `Saved`](version-5-at-full-size.md), for an unknown input. Do the changes since then remove that tail, and which input is last now?
Do filings keep a p99 of 5 s beside a migration of 40,000 files a minute? With 48 operators, each holds many of the active volumes and a block crosses in one hop, so smaller runs cannot tell.
