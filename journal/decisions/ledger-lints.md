# Lints against panics in the ledger and consensus crates

The holder denies six Clippy lints. The question was whether these two crates could too, without a change of behavior and without exempting whole modules.

| lint | findings in the ledger | in consensus | result |
| --- | --- | --- | --- |
| `unwrap_used`, `panic` | 0 | 0 | denied |
| `expect_used` | 19 | 2 | denied; each function states its invariant in an `#[expect]` |
| `unreachable` | 1 | 1 | likewise |
| `indexing_slicing` | 155 | 35 | not denied |
| `arithmetic_side_effects` | 571 | 285 | not denied |

The findings are Clippy's for the libraries without their tests, and lie in 180 files.

The holder satisfies the last two lints with saturating arithmetic and by skipping a missing element, which suits a decision that is made again later.
In the ledger that would be a change for the worse. It is built with `overflow-checks` so that a wrapped balance stops the node, and a saturated one would enter the state.
The rewrite that keeps the behavior, `strict_add` and the like at each of 571 operations, satisfies the lint and removes no panic.
Returning an error instead would make such a block invalid, which is a new ledger rule.

Consensus mostly adds durations to the local time and counts bytes, and a release build wraps there. Saturation would suit it, but it means 320 edits
in the code that times blocks and votes, for no known bug. That was not attempted.
