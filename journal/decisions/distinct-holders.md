# Distinct owners, sites and triples

## Problem

Version 4 ignores owners. With four of fourteen nodes under one owner, 284 of 1,500 files had two or three holders with that owner, and their status said "3 of 3". The loss of a site
with a fifth of the capacity erases all holders of 0.8% of the volumes.

Sites cannot be checked, so any preference for them is something to lie for. A coalition must get no more bytes and no more whole volumes than in version 4.

## How a draw avoids a site

The ledger's test of a month has 600 operators, of which a quarter collude.

| option | result |
| --- | --- |
| Prefer another site within the queue's band | Built as a prototype, which was a patch in this directory up to commit 7f113b5. Liars with sites of their own get the band's whole lead: 25.9% of the copies. With two honest sites, honest operators fell to 0.88 of their share. Standbys have no band, so liars would get nearly all of them |
| Reject and draw the whole triple again | On paper. It has the same bias against large sites |
| Systematic or Brewer's sampling over sites | On paper. Exact shares, but owners cut across sites, and every change of the band shifts every draw |
| Defer a conflicting draw to the next volume | On paper. Exact shares, but the list shows who is next, so two holders could dismiss a standby just when that is their own |
| **Pass the draw on, and record a debt** | Chosen. Each operator's count stays within one of the draws that ignore sites: 25.02% of the copies, and at least 0.95 of every honest share |

A debtor passes a later draw to a creditor that fits. When no operator can owe more, the conflict stands, so the rule needs no threshold for when a site is too large: while no
site had over 30%, every volume had three sites; with a site of 40%, a fifth of the volumes had two copies in it, which is the least possible.

Holders and standbys have separate balances, or a coalition could trade standby draws for weight. Only a volume's third holder is repaid, so creditors are not drawn together.

The draws are public. An operator that could change its site at once could name that of the next honest operator, and make room for a member: about one volume for each change (on paper). So a change counts
after seven days, and cancels the operator's credit.

## Where the rule for owners ends

"Never two of one owner while another choice exists" cannot hold for every owner. If one organization has 90% of the capacity, any two small operators would get two thirds of
the copies, and thus of the weight, until their disks are full. The rule therefore holds while it raises the others' shares by at most a third, which keeps a quarter below a third.

## What liars gain

Four lies, against 1, 2, 5 and 25 honest sites, each with three strategies: no copies, and no whole volumes beyond the noise. The [figures](#further-measurements) have the means.
A coalition that declares its one site truthfully has no whole volume. Two effects remain:

- A coalition that joins one site and stalls every mixed volume is seldom drawn beside that site's honest operators, so the others bear more of the stalls' charges. The worst honest share was 0.77. The coalition got no copies.
- When honest operators declare a site after liars have, the honest copy is the one that moves, and a member gets it one time in four. Of the volumes from before those declarations, the coalition then holds 1.65% alone instead of 1.56%
  with five sites, and 2.1% with two (calculated).

## Moves

Moving every second copy in a site would move a sixth of the archive after the first declarations, and raise that last figure to 2.2% with five sites (calculated). Only a third copy moves, since only that loses files.

A cursor that visits 256 volumes a tick finds misplaced volumes of any cause. An index would have to be rebuilt for all copies of an operator in the block that changes its site.

## Parity lapses after one of seven operators dies

A group lapsed when three of its volumes had the same holders, and six operators have only 20 triples. The prototype made a repair wait for an operator that avoids this, and removed only 11 of 18 lapses.
The cause of the rest was the list of operators to avoid. It also counted triples with the dead holder, so it often named every candidate, and then none was avoided.

Version 5 counts only the triples of the two holders that stay, waits for an operator outside them, and lets a repeated triple end the coverage of its own three volumes only.

| | version 4 | version 5 |
| --- | --- | --- |
| Ledger test, 480 volumes: those that lose their parity; time of the repair | 208; 460 s | 0; 440 s |
| Real processes, 1,200 volumes, once each: the most with neither parity nor a standby | 462, the last for 40 s | 0 |

The three changes were not measured one by one. Both real repairs ended between 25 and 33 s after the kill.

## Further measurements

| Case | Method | Version 5 | fe01e26 |
| --- | --- | --- | --- |
| 4 of 14 operators have one owner: of 1,500 files, those with two or three of its copies | Measured once | 0. The 7 such volumes of fe01e26 moved within 9 s of the upgrade | 284 |
| One of 7 operators is killed: of 1,200 volumes, the most with neither parity nor a standby | Measured once, dev profile | 0 | 462 |
| A site with 120 of 600 operators is destroyed: of 40,000 volumes, those that lose all holders | Simulated: `cargo test -p zinvault-ledger --test protection of_40_000 -- --ignored` | 0 | 312, of which parity cannot decode 6 |
| A site with 20 of 100 operators is destroyed under load: lost files; time until all have three copies | Simulated once: `site-failure --nodes 100 --operators 100 --uploads-per-minute 300 --max-delay-ms 200 --blocks 24` | 0; 21 minutes. The 15 minutes hold only for a tenth: these 4.8 TB take 80 survivors 20 minutes at 48 MiB/s | |

A quarter of 600 operators lies about its owners and sites for a simulated month: `cargo test -p zinvault-ledger --lib false_declaration -- --ignored --nocapture`.
The table has the best of four lies against 1, 2, 5 and 25 honest sites. The volumes are means of eight networks, with a standard error of 0.03 to 0.04 points.

| The coalition | Its part of the copies; version 4 | The volumes that only it holds; version 4 |
| --- | --- | --- |
| Only lies | 25.02%; 25.02% | 1.56%; 1.50% |
| Also fills the volumes with the fewest members, so that clients use its own | 44.4%; 44.2% | 3.07%; 3.05% |
| Also stalls every volume that it shares | as in the next column | 3.52%; 3.46% |

While it stalls, honest operators in other sites than its own bear more of the [charges](../../docs/protocol/ledger.md): the worst got 0.77 of its share by capacity, against 1.07 in version 4. Its part of the standbys of the
remaining volumes rose from 25% to at most 36%.
