# The tail of `Saved`

## Problem

On [1,000 nodes](version-5-at-full-size.md), `Saved` took 0.9 s on average, but 4.1 s for the slowest 1%. Sorting that run's samples by time showed that the tail was not spread evenly. It consisted of two episodes and the large files:

| uploads | count, of 19,219 | transfer, mean | what it looked like |
| --- | --- | --- | --- |
| Deals from 64 to 69 s | 183 | 0.6 s, as usual | Saved in three lumps, 2 to 3 s apart. The holders were prompt, so a standby was late. One sealer adopted a block 0.7 s late just then |
| Deals from 15 to 27 s | 269 | 0.9 to 1.5 s | Late acknowledgements too, so a holder was slow. One host with 26% stolen time had three sealers |
| Files above 4 MiB | about 100 | 1.7 to 2.2 s | Their `Saved` took only 1.2 s |

A receipt waited for the slowest of six sealers, and uploads kept going to a volume whose sealer was slow. The load test now [traces](../../docs/guide/devnet.md#zinvault-bench) the last input of each `Saved`.

## Changes

| wait | change | rejected |
| --- | --- | --- |
| The last standby's record: up to 2.5 s, again and again while it made any progress | After one round trip, one standby may *trail*, if all the others have the file and one is checked. It still gets new files early, and counts again with its next timely record | No wait at all: records below the saved length are refused, so healthy standbys would trail often. A shorter timeout with a lapse: a volume allows two, and then seals a whole new copy |
| A node whose inputs waited 0.25 s sent its records and attestations only every 2 s | That spacing relieves the network and not the node. It is now at most half of the median volume's wait | The probes' delays as the signal: standbys send no probes |
| New filings joined a volume that was already late | It refuses them for 3 s once it is two round trips behind the median volume | A report: it closes the volume and charges the reporter |

**The odds of a loss.** A file rests on one standby fewer while that trails. With 11 active volumes and a tenth of the operators destroyed, a trailing standby in *every* volume would add
11 × 0.1⁵, or 0.01 points, to the chance of 0.2% (calculated). It concerned 0.1% of the simulated deals without a fault, and 4% with 2% of the operators starved. The old timeout ended the same way, only later.
Holders that withhold files can keep one honest standby up to 30 s behind. They could already make it lapse, and receipts never waited for its replacement.

## Results

Simulated: `latency --condition starved --fault-fraction 0.02`, 100 operators at the peak for 60 s, one seed each, with `tail-of-saved-switches.patch`. Without starvation the p99 is 2.6 s.

| changes | p99 | slowest | released volumes |
| --- | --- | --- | --- |
| none | 4.2 s | 6.8 s | 3 |
| trailing | 4.5 s | 8.7 s | 3 |
| and spacing | 4.1 s | 7.7 s | 4 |
| and refusals | 4.0 s | 6.0 s | 1 |

These differences are within the noise of one seed, because starved *holders* set that p99. In a run with all changes, none of the five starved standbys delayed a receipt beyond 3.3 s, and four of eight holders did.
A volume lags on the ledger only about 3.5 s after its holder has become slow, so that signal limits an episode but cannot prevent it.
Senders now also follow the holders' own sealing wait, which shows much sooner. With that and all of the above, the p99 was **3.4 s** and the slowest upload took 7.8 s.

Real processes showed **no gain at the p99**. 18 operators shared 4 cores, with 1,800 files of 60 KB a minute and one sealing round. Every 3 s another one ran for only an eighth of the time.
The p99 was 4.5 s before and 4.8 s after, and 6.3 s in a second run before, on a busier machine. A standby's record or timeout came last for 99 uploads before, 1.9 s after their block, and for 69 after, at 1.2 s.
So few operators hold most of the volumes that a starved one is nearly always a holder.

## What stands in the way

- **All three holders** must store and attest a file. The uploads that are under way when one becomes slow wait for it, or for a release.
- **The slots** of seal batches cost about 0.2 s of the 0.9 s (calculated). Halving them would add about 120 batches a second to every node's work.
- More active volumes do not help by themselves: the share of the uploads that meet a slow holder is the share of slow operators, times three.
