# Timeouts of the lottery on slow links

## Problem

On 1,000 real nodes with independent links of 0 to 2 s, blocks crossed the mesh in 0.28 s but were 1.0 s apart. With ten of 100 operators frozen there were gaps of 12 s.

The arrival times of 103 blocks of that run show three groups. Two thirds came within 0.5 s, most of them in 0.25 s. Eighteen took 1.5 to 2.3 s, and three 4 to 7 s. Those are the prompt window
and the witness timeout, which followed the direct links: 1.5 s and 3 s. A late block is held back for four timeouts, which are the 12 s.

## Change

Each node computes the lottery's timeouts for a link delay of 1.5 times its own vote step, if that is less than the reported one. They never fall below those of ordinary links. With a step of 0.2 s,
the prompt window is 0.45 s, the timeout 0.9 s, and the second witness signs after 1.2 s instead of 4 s. Pulls and the timeouts that wait for holders keep the direct delay.

| rejected on paper | reason |
| --- | --- |
| A second report to the ledger | Nodes need not agree: a block that comes early for one node is only held back there. A report would also follow a failing mesh later than five rounds |
| Shorter delays of late tickets in the ledger | 17 ms a block (calculated), and where no detour helps, a dozen candidates at each late height |

## Result

Simulated with `latency --nodes 100 --operators 100 --max-delay-ms 2000 --blocks 8 --uploads-per-minute 300 --condition frozen`, one seed each. Clients have such links too.

| | blocks apart, mean; p99 | forks | p99 of all uploads | p99 around the freeze |
| --- | --- | --- | --- | --- |
| before | 0.46; 2.29 s | 0 | 33.0 s | 36.3 s |
| after | 0.40; 1.57 s | 0 | 30.4 s | 33.7 s |

Two runs of 100 real operators with ten frozen had a p99 of 37 and 34 s. They show nothing, because other work overloaded their machine: in the first, blocks were 2.4 s apart.

## What stands in the way

- **Why a sixth of those heights took the prompt window is unknown.** The lottery explains 5%, and neither 30 real nodes nor the simulator showed more. A witness with an outdated vote step would look the same.
  A later look excluded the cap of k blocks: in that run, the median node had finalized the sixth block below at least 0.4 s before it got the parent of any height. With 600 simulated operators on those links at the peak,
  7 of 136 heights took over 0.4 s, and all seven had no prompt ticket. They now take 0.6 to 0.9 s, and the mean is 0.28 s. A sixth would follow if only 60% of the weight played its tickets in time (calculated), but the run's samples have no scores.
- The gain needs a mesh that is much faster than the links. A hundred voters have a step of about 0.3 s, and 30 of about 0.6 s.
- A frozen holder still costs its report and a second transfer over direct links.
