# Release

## Problem

In protocol version 1 a stalled upload waited for a penalty: 200 s for the deadline, and then a replacement. A deal whose
three holders vanished after a seal record was neither saved nor refunded. Operators with a quarter of the capacity
could come to hold every open volume and never acknowledge. And [attestations](attestations.md) give each holder a
veto, which is acceptable only if using it gains nothing.

Now a stall ends in a refund and another volume. Nobody's guilt is needed for that, so the timeout can be short.

## Timeout

A release needs both 15 s and 12 blocks without progress. Time alone would release every deal after a stall of the
chain, and blocks alone would do so on a fast chain. The time is the one that several producers have confirmed, so one
producer's timestamp cannot force a release. Progress must reach `min_sealing_rate`, or a chunk a block would hold a
deal forever.

## Who loses a slot

A missing attestation has two possible culprits, so both lose an open volume for 120 s, doubling with each repeat. An
honest operator meets a saboteur in some volumes, and the saboteur is in all of its own. Only losses above the median
count, so that a network-wide fault freezes nobody.

A coalition could release every volume except those in which it has all three copies. A released volume therefore counts
as full in its holders' queue positions. In the ledger's test with 10 of 40 operators, 4 of 1,048 saved volumes (0.4%)
were the coalition's own.

A holder that never acknowledges causes no deal and thus no release. Its two co-holders report it instead. Clients and
entry holders also avoid operators that recently stalled them, which needs no ledger rule.

Simulated with 10 of 40 operators cheating, 4,000 uploads a minute for 20 minutes, and link delays of up to 200 ms.
With one cheater, the p99 after ten minutes is 10.9 s.

| strategy | volume size | seeds | receipt p99 after ten minutes, worst seed | bytes in the coalition's own volumes |
| --- | --- | --- | --- | --- |
| never acknowledges | 256 MiB | 6 | 13.4 s | 2.0% |
| never attests | 256 MiB | 8 | 23.0 s | 5.9% |
| never attests | 32 MiB | 6 | 10.8 s | 4.8% |

## Dates

A released deal keeps its first `recorded_at`, or a saboteur could push a filing past a deadline. Keeping it without a
condition was wrong: dishonest holders could vouch for a backdated block, let the deal be released, and pass that date
to a receipt with honest holders. The kept time is now at most 30 s, or 14 block intervals, before the block that buried
the first one.

Acknowledgements state their holder's clock, and a block may precede the median by 15 s. The median is honest if two
holders are, and one wrong clock cannot block a volume.

## Failures

An operator can refuse a signed deal and still submit it, so a client reports a failure only after the deal has expired.
That takes about five minutes. To keep ordinary mistakes quick, the client checks the balance, the key and the content
hash before it signs. An upload that may have paid never signs a new deal id.

Receipts came from holders alone, so a saved deal whose holders died at once had none. Any node now proves recently saved deals.
