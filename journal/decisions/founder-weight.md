# Weight that a partition moves

## Problem

In one of 200 seeds of `double-signing`, a partition got honest founders replaced, their starting weight lapsed, and a
coalition of 10 of 31 founders rose from 32.3% to over a third. It certified rival blocks, and all honest nodes halted.
One lapse suffices at that size. (It was seed 170. Later engine changes altered that run, and it passes in release 0.1.0,
so the effect is now measured by sweeps and by a ledger test.)

## Why it cannot be removed

Up to the moment at which a partition heals, the majority sees exactly what it would see if the other side had died. A
rule that takes weight from dead operators within some time therefore takes it from partitioned ones within that time.
After a share c of the weight has gone, an attacker's share a has become a / (1 - c). The majority needs a quorum to
record anything, so c is under a third, and a must be under 2/9 to survive any one partition.

Never taking weight away is no alternative: losses would add up to a third and stop finality. And the weight of copies has
to follow their repair, which is due in 15 minutes.

## Options

Margins are calculated, for a network whose weight is mostly the founders' and for one partition.

| option | largest safe attacker | cost |
| --- | --- | --- |
| Lapse at the next handover, as first built | 22.2% | |
| Delay the lapse within the repair deadline | 22.2% | None, but it already takes up to 74 of the 90 intervals |
| Delay every lapse by a day | a third | Two of seven die, and a third death within the day stops finality |
| Delay it by a day, except as far as the quorum needs a reserve (chosen) | 30% in a large network, 8 of 31, 22.2% up to 13 founders | For a day after a large loss, finality survives a further tenth, not a further third |

The reserve is the three largest voters or a tenth of the weight, whichever is more. Small networks thus behave as
before, and the planned mass failure can always strike again. In a large network nothing lapses until 26% of the weight
is suspended. A founder that returns before its lapse and seals a copy keeps the weight, so short partitions do not add up.

## Result

On a test chain of 31 founders, cutting off 7 left 24 starting weights and now leaves 31. Cutting off 10 leaves 26.
`double-signing --seed-count 1000` halted in 6 seeds without the rule and in 2 with its first version (simulated).

That version let the weight of a founder on probation lapse at once, and partitions cause probations too. It also let a
returned founder without copies keep its weight for good, although no audit could ever notice its death. Both now count
as failing, like a suspended founder.
The same sweep then had no halt, but the coalition still reached 37.0% in its worst seed.

`coalition_of_two_in_seven_stays_under_a_third_while_two_others_are_partitioned` shows what remains, and is expected to fail.

## Calculated margins

An attacker's share a becomes a / (1 - c) once a share c of the weight has been cut off and replaced.

| one partition | the attacker stays under a third if it starts below |
| --- | --- |
| ends before the audit deadline (200 s), or leaves no side a quorum | a third |
| lasts under a day, and weight is mostly that of 45 or more founders | a third if under 26% is cut off, otherwise 30% |
| the same with 31 founders | a third if at most 7 are cut off, otherwise 9 of the 31 |
| any other | 2/9 (22.2%) |
