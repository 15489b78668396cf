# Seed sweeps of version 5

## Problem

The aim was 10,000 new seeds of `random-faults`, 2,000 each of `partition` and `upgrade`, and 100 of each attack, on the final rules. About 400 had run.

## Counts

Seeds start at 4000000. No ledger rule changed between the three builds. The second is 4c472dee with the fix of a8ef3aee.

| scenario | options | 83e059cb | second build | ac2ada23 | all | CPU time of a seed |
| --- | --- | --- | --- | --- | --- | --- |
| `random-faults` | | 100 | | 732 | **832** | 7 s |
| `partition` | | 8 | 37 | 201 | **246** | 7 s |
| `upgrade` | | 8 | 37 | 200 | **245** | 14 s |
| `double-signing` | | 100 | | | 100 | 41 s |
| `double-signing` | `--nodes 16` | | | 100 | 100, of which **one failed** | 13 s |
| `forged-tickets`, `old-keys` | | 100 | | | 100 each | 10, 6 s |
| `weight-shift`, `backdating` | `--nodes 16` | 7 | 39 | 54 | 100 each, and 2 with 31 nodes | 15, 6 s |
| `grinding`, `junk-mining`, `small-identities` | `--nodes 10 --blocks 40 --uploads-per-minute 100` | 8 | 38 | 54 | 100 each | 10, 16, 32 s |
| `dishonest-holders` | the same | 8 | 37 | 55 | 100 | 10 s |

No seed violated a safety property. The first three rows miss their aim, which would take 31 CPU-hours. The simulator's profile offers no cheap gain: its largest entries are allocation and copying, with 6% to 8% each.

## What they found

- **One voter could make [blocks circulate without end](../bugs/consensus/displaced-blocks-circulate.md).** The seed passed, and only its running time showed it. Fixed.
- **`double-signing --nodes 16 --seed 4000185` violates `progress`,** on 83e059cb too. The coalition has 5 of 16 voters. Its strategy `Restarts` also erases one honest node's signing mark, so that node abstains until a new block is certified.
  The other ten are one short of a quorum, and the coalition casts no vote that completes the round. The network [resumes unaided](../../docs/protocol/security.md) only if over two thirds of the weight has its marks and votes, so this
  run exceeds the assumption and nothing in the product changed. The scenario and its check stay as they are, so such a seed can fail again: 31 nodes have the same margin.
