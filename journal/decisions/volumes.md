# Volumes as the unit of the ledger

## Problem

The archive starts at 100 million files and gains a billion a year. Losing a tenth of the operators must be repaired in
15 minutes, and every node has to hold and hash the state. All figures here are calculated.

| Option | State at 40 TB | Records after a 10% loss | Verdict |
| --- | --- | --- | --- |
| An entry for each file, as in Filecoin's deal market | 100 million entries | 30 million, or 330,000 a block | Too large |
| A contract for each client and host, with repair by the client, as in Sia | 9,000 x holders | None | The archive must outlive its clients' attention |
| 1 GiB volumes with an accumulator of deals | 40,000 entries | 12,000 | Chosen |

Only the last was built. Filecoin's sectors are similar, but a sector is sealed once it is full. A volume is sealed as
it grows, since a receipt cannot wait for it to fill.

## Order within a volume

A lead holder could number the deals, which would make the order the same on every fork. One unpaid or replayed deal
would then invalidate all that follow it, and the lead would need durable state of its own. So the block decides the
order, the sealing key leaves out the position, and a reorg only reorders a holder's sealed extents.

## One outcome for a receipt

A receipt must show that no audit demand followed a seal record, and a list of records cannot prove an absence. The
ledger therefore emits `Saved` two blocks after the third seal record if no demand is open. Those two blocks lie within
the six of burial, so they cost no time.

The first version had a hole. A holder could record a faked root, replace it with a real one, and answer the demand for
the real one, while `Saved` still named the fake. A demand now pins the waiting receipts to the version that it makes
the holder prove. A loss report and a new record in one block could also cancel a demand, and that is now rejected.

## Assignment

The first version kept as many volumes open as there are operators, between 16 and twice the operators in a small
network, and at most eight for each operator. It changed four times.

| Problem | How it was found | Change |
| --- | --- | --- |
| The volumes of an operator that never acknowledges do not fill, so an eighth of the operators could come to block all | Calculated | Twice as many open volumes, which raises that to a quarter |
| Many small identities could hold the median position back and get eight volumes each | Code inspection | The median and the limit are weighted by capacity |
| With one silent operator in a small network, no writable volume was left | Test | No operator holds more than three quarters of the open volumes |
| A new operator on a quiet network got no volume in 1,000 blocks | Test | A volume opens for any eligible operator that has none |

The last fix failed at first: a registered operator without active capacity already raised the number of open volumes,
and the founders had filled their slots before it became eligible. It now counts only once it has capacity.

Closing empty volumes every few minutes would remove the limit of a quarter. It was not built, because it would drop
the uploads that are under way to those volumes.

In a test chain of seven, junk steered to two operators for 70 blocks gave them weights of 79 and 80, against 63 to 79
for the others: 30.6% in place of 28.6%. With capacities of 1 to 4, each share of 4,000 volumes was within 5% of its target.

## Operators that junk leaves behind

In `junk-mining`, 20% of the weight peaked at 22.2%, and the target is 22%. The first guess was the permitted lead of ten
volumes. But the lead grew with the run: after 1,249 blocks the attackers and most honest operators had 224 copies each,
and others as few as 158. Those had all eight slots taken by volumes that the junk avoided, so no draw could reach them,
while the median moved on. Figures are simulated, and are the highest weight of four or eight seeds.

| Option | Highest weight |
| --- | --- |
| No change | 22.2% |
| An operator without an open volume gets priority only up to the mean position | 22.4%. Removed; it did not help against small identities either (23.3% of the copies against 23.0%) |
| Further slots for an operator that is behind (chosen) | 21.5% |
| Both | 21.4% |
| A band around the mean instead of the median | Not built: one operator that never acknowledges would hold the mean back without limit |

The further volumes do not count toward the number of open volumes, or else an eighth of the operators could block all
of them. The p99 of receipts under this attack was 135 s with the further slots and 125 s without.

## Costs

Three failures can lose a whole volume where they would lose scattered files. Finding a file needs an
[index](file-index.md) outside the state. A small file behind a large one waits for it, so holders keep them apart.
