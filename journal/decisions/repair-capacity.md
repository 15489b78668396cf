# The archive's limit

## The problem

Repair time grows with the archive, and nothing tied the archive to its operators' sealing rates. At the documented 41 MB/s, 600
operators missed the 15 minutes from 57,000 volumes on, and needed 98 minutes at 400,000 (calculated). Version 4 could only warn.

## The limit

The survivors of a lost tenth seal 0.3 bytes for each stored byte, in 830 s. The `aged` benchmark checks the formula: with rates that put
400,000 volumes at 90% of the limit, the last volume had three holders again after 868 s of ledger time, shards included.

| How the rates are combined | Result |
| --- | --- |
| Their sum | One declaration of 2^48 removes the limit |
| The sum, with each rate capped at a multiple of the median | A third that declares the minimum takes a third of the room, and one that declares the cap adds as much |
| The rate at a third of the capacity | A third of liars plus one slow honest operator closes the archive |
| The median rate for each byte of capacity (chosen) | A minority moves it only among the others' rates |

All four were compared on paper. The median overrates a network in which nearly half of the capacity is honestly much slower than the rest,
because that looks the same as a lie.

The first version counted the lost tenth in operators, rounded up, and left out those with full disks. An independent check broke it twice. An
eleventh operator of 4 GiB halved the limit of ten with 1 TiB, and nine of thirty closed an archive at 71% by reporting full disks, which is free. The
loss is now a share of the capacity, and a full disk only votes in the median. The largest operator's share, instead of the median one's, would let one large
operator lower the limit.

The limit is a field of the state, updated once in a tick, so a deal costs one comparison.

## The test

A test cannot stop a liar, who can pass it on rented cores and then seal nothing. The median does that. The test is for the honest majority
that has declared too much, so the danger is the reverse: that a minority makes honest operators fail it, and closes the archive.

| Design | Why not |
| --- | --- |
| Bytes over the time with an open repair | A coalition of a third holds both sources of a ninth of the volumes, and stalls those. With four repairs each, 37% of the honest operators get one |
| The best of the last few repairs | The coalition reports losses in volumes that only it holds, and so chooses everybody's last repairs |
| The time until the attestations | One of two holders can add 30 s |
| Copies of healthy volumes that the ledger assigns as a drill | It tests a network without failures too, but adds a role to every rule about replacements, and hands withheld files to more operators. [Built later](#drills) |
| The best mean rate at any finish, over the repairs after a whole operator's failure or exit, up to the seal record (chosen) | Nobody chooses those volumes, and a stalled one leaves the cores to the others |

In the model network, operators that declared four times their rate were tested at 1.0 to 1.3 times the real one by one failure in twenty. Six
of twenty that declared 1 MiB/s or 2^48 and sealed nothing moved the limit by under a tenth. With 600 operators and 400,000 volumes, each
single failure or exit gives every other operator about four volumes.

A new declaration clears the result. Otherwise a test on a bad day would keep the archive closed until the next failure.

## The refusal

An operator may refuse a signed deal and submit it anyway, so a client reports a refusal only after the deal has expired: 400 s. The first
version therefore would have made every upload to a full archive hang. Now nodes add a header to their responses once the room is below the
largest file. If most of a client's followed nodes send it, the client takes the median of all operators' reports before it signs, once in 10 s. An upload that
reaches the limit between two reports still waits for its expiry.

## Renewals beyond the limit

The ledger has no state for each file, so a renewal is any deal with a `sequence` above zero. A catalog's files use that too when the archive is
full. A modified client could therefore pass the limit without bound, at the normal price. The options were compared on paper.

| Option | Result |
| --- | --- |
| A renewal proves its earlier deal | Exact for files, but about 500 more bytes and a look-up for each deal, and one proof would serve any number of renewals. It does nothing for catalogs |
| Holders look the renewal up in their index | An incomplete index would refuse honest renewals, and an encrypted catalog looks like any other bytes |
| One allowance for the whole network | One account can use it up, and then blocks everybody's renewals |
| A quota for each account (chosen) | 24 bytes in an entry that each deal writes anyway |

An account can only renew what it has stored. Beyond the limit it may add twice that in a retention term, plus 256 MiB for its catalog. Only the treasury creates
accounts, so 9,000 of them add 0.6% of 400,000 volumes through the fixed part. An account that owns a hundredth of the archive can add two hundredths, half of which its honest renewals add as well.

The quota counts prices, converted to bytes, because a release knows each account's charge but not its bytes. Without subtracting refunds, three colluding holders could earn quota for free.
With a `price_per_byte` of zero, it bounds only the number of files. The upgrade takes the accounts' totals, which start at version 3, so in an older network every existing account gets the whole archive's size.

## Drills

Tests needed a failure, so a network without one kept its declared rates. The rejection of drills above was wrong about their cost: no new role is needed.
A replacement in a healthy volume is surplus, and the existing rule cancels it and takes back its queue position. A drill only suspends that rule until the copy has been checked.
Nodes did not change.

| Option | Result |
| --- | --- |
| Move the copies for good, as after a changed site | It shifts weight and escrow to whoever is tested, on a public schedule |
| Time a refresh of the operator's own copy | Nothing checks when the chunks were sealed, and it leaves out the link |
| Copy and cancel (chosen) | 5 GiB a week for each operator, a third of its refresh work. Above 270 MB/s it is 20 s of the declared rate, because a test under 10 s cannot lower one |

With 600 operators, the median is tested after half a week, in which the archive grows by about 3,000 volumes. In the model network, ten operators that declared four times their rate were all tested at 1.0 to 1.3 times
the real one, except one that sealed nothing, and no holder changed. Seven real nodes made and then deleted a drill's copies. Volumes with a withheld file are not drawn. A drill that finishes nothing in 400 s yields only an upper bound, of 11 MB/s.

## Full disks

A full disk at first counted with a rate of zero. Once most disks were full, an upload then failed with 507 and the advice to add sealing rate, where earlier releases let it wait
for space. Ignoring full disks instead hid that they keep operators from repairing. The estimate and the limit are now separate: the repair time counts every full disk, and warns.
The limit counts only the full capacity beyond a third, since reports are free. It thus never falls below a third, and a small archive on full disks still waits for space.

## What remains

A majority that declares new rates after each test keeps them untested for up to a week. An operator without room for five more volumes gets no drill.
