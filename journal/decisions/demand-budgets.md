# Heartbeats, and what a demand costs

## Problem

One record did three jobs: it held back receipts, found dead operators and exposed deleted copies. So every timeout
caused an answer of up to 95 KB. A partition of 60 s on 1,000 real nodes was followed by 2,500 answers and three minutes of
slow blocks. Demands cost operators nothing, and because their answers could exceed the blocks, a flood lengthened every new
deadline, a dead holder's too. Attestations took over the first job. This entry is about the other two.

## Finding dead operators

| option | result |
| --- | --- |
| Fewer or smaller demands | Death is then still found through a queue that others can fill |
| Every operator records a heartbeat each minute | No request is needed, but 600 operators add 147 MB a day to an idle chain (calculated), and detection takes 60 s longer |
| A heartbeat on request (chosen) | Nothing without faults. After a fault, about 170 bytes for each operator in 30 s |

The first design let any record of the operator answer the request. But a record stays valid for 320 s, and some become
applicable only when a third party acts, so a coalition could keep a dead operator alive with them. Only a heartbeat that is
signed after the request counts.

Early repair was off when over a fifth of the weight was silent, because witnesses protected answers only near their
deadline. A quarter could use that: by staying silent for three minutes it turned early repair off for all. Witnesses now
protect a heartbeat from the start, and the limit is 45%.

A checker sends a demand after two failures that each follow a heartbeat. One would not do: a check that starts during a
partition times out up to 26 s after its end, when the holder has answered already. Counting any activity of the holder
would not do either, since its last records land after it is killed, and a reboot would then draw a demand.

## Bounding demands

| option | result |
| --- | --- |
| Longer deadlines under a backlog, as before | 3,800 open demands delayed a mass repair beyond 15 minutes (calculated) |
| One limit for all open demands | A flood fills it, and shields cheaters |
| A limit on each sender's open demands | Answers free it within a few blocks, so it bounds no rate, and it grows with identities |
| A token bucket for each voter by weight, and a small shared one (chosen) | A quarter of the weight gets 400 demands in 200 s, or 0.9 Mbit/s of answers (calculated) |

The deposit of an answered demand goes to the pool. When the holder got it, an owner's demands on its own operator were
free, and each answer made the co-holders' demands stale. Staleness is now per sender. An open demand also held back a
replacement's promotion, so overlapping demands could do that indefinitely; it no longer does.

Since honest checkers now pay too, a holder could drain them by refusing checks and answering demands. The failures between
demands therefore double.

## Results

Simulated at 20,000 uploads a minute on 200 nodes with 120 operators, one seed each. Attestations and heartbeats were
not measured apart. A run with 1,000 nodes was stopped for lack of memory.

| case | demands | heartbeats | traffic in the worst 20 s, against the median |
| --- | --- | --- | --- |
| No fault, ordinary or slow links | 0 | 0 | 1.1 |
| An even partition of 60 s, ordinary links | 0 | 120 | 1.75 |
| The same on slow links | 0 | 120 | 1.6 |

The block rate does not return as fast. On 40 nodes with slow links, blocks from 30 to 120 s after the partition were 1.2
times as far apart as before it. On 200 nodes, 29 blocks became final in those two minutes on ordinary links and 13 on slow
ones, about half of the rate without a fault. The cause is not audits, and has not been found.

On five real operators, a rolling restart, a reboot of 12 s and a stall under load caused no demand. A holder that deleted
its copy and went on sending heartbeats was replaced after 55 s in the dev profile, against 44 s before: the price of
the two further failures.
