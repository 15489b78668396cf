# Finding an archive with the key alone

## Problem

An office that has lost everything but its key must get back its paths, files and receipts. The ledger's state may grow
with accounts but not with files, and pruned nodes have no old blocks.

## Options

| design | why not |
| --- | --- |
| Scan the chain for the account's deals | Needs an archive node, and yields no names. |
| An index from account to files on every node | Another entry per file on every node, against a budget of 32 to 64 bytes; an omission cannot be detected. |
| A manifest whose id is derived from the key | A file's id is the hash of its content, so it cannot be derived from anything else. |
| One pointer per account in the state | Chosen: 33 bytes per account, and proven against a final block. |

## Choice

The pointer names an ordinary stored file. A cumulative manifest would make every run pay again for the whole listing:
about 25 MB for 200,000 files with 50-byte paths (calculated). So each run stores only its own tree and the id of the
previous manifest. Listing then reads the whole chain, which suits runs that are daily or rarer.

- A manifest has no timestamp and a fixed order. A run that is killed and repeated produces the same bytes and pays once,
  and `--dry-run` can price it exactly.
- It is uploaded as soon as all files are *sent*, so that it is buried together with them instead of after them.
- The pointer is set only after the manifest's receipt. The account's nonce makes that a compare-and-swap: of two
  concurrent runs, the loser rebuilds its manifest on top of the winner's.
- Paths are raw bytes, and the type that holds them cannot be decoded from an absolute path or one with `..`.

Manifests are not encrypted. The files are public anyway, and a key derived from the account's would not survive a key
rotation. An office whose file names are confidential uses `--no-manifest`.
