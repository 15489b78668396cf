# Distinct owners, sites and triples (prototypes)

Both changes alter the assignment, so they need a protocol version. Their code is in [version-5-failures.patch](version-5-failures.patch), for commit 78a9eeb.

## Owners and sites

Assignment ignores owners. With four of fourteen nodes under one owner, 205 of 1,500 files had all three holders with that owner.

The prototype prefers, within the band of the queue, a holder whose owner and site the volume lacks. Sites are declared and cannot be checked, so the question is what a liar gains.
The ledger's test of a month has 600 operators. A quarter collude, and each of those declares a site of its own. The columns are its strategies.

| rule; honest sites | the coalition's own volumes: passive | fills mixed volumes | stalls mixed volumes | least share of an honest operator |
| --- | --- | --- | --- | --- |
| version 4, or distinct owners only | 1.5% | 3.2% | 3.6% | |
| three sites; 20 | 1.4% | 2.8% | 3.3% | |
| three sites; 4 | 0.8% | 1.7% | 2.1% | |
| three sites; 2 | 0.03% | | | 0.88 |
| at most two copies a site; 20 | 1.5% | 3.0% | 3.4% | |
| at most two copies a site; 4 | 1.5% | 3.0% | 3.5% | |
| at most two copies a site; 2 | 1.4% | 2.5% | 3.3% | 0.96 |

- False sites gain no whole volumes. The band bounds the copies of a passive coalition, which were at most 25.9%, and the rule spreads them over more volumes.
- With four honest sites, the volumes in a single site fall from 2.5% to none. A coalition that declares its one site truthfully has no volume of its own.
- With too few honest sites, honest operators lose over a tenth of their share: under three sites with two, and under at most two copies with one. 23% of the volumes then stay in that one site.

Recommendation: distinct owners always, three sites where the band has at least four, and otherwise at most two copies a site. The prototype covers only the holders of
new volumes. Standbys, replacements, moves and parity groups need the same rule, and the loss of a site was not simulated.

## Parity lapses after one of seven operators dies

A group lapses when three of its volumes have the same three holders. Six operators have only 20 triples, so replacements often repeat one. In the simulator
(`mass-failure`, seven operators, 466 volumes, one run) that caused all 18 lapses, of 288 volumes. fe01e26 has 272.

Assignment avoids a repeated triple only among the operators that have a free repair slot. In 64 of 128 such draws, a busy operator would have avoided it.
Waiting for that operator (`wait_uncorrelated=1`) leaves 7 lapses, of 112 volumes, but it delays repairs, and this scenario already misses the 15 minutes, also in fe01e26.

The rest needs a group whose coverage survives a repeated triple until a move has separated it.
