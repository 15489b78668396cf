# Few volumes at a time

## Problem

On 600 real operators, version 2 collapsed at 20,000 uploads a minute: p50 79 s, with forks at 75% of the heights (measured).
Uploads were spread over 1,200 open volumes, so nearly each had a deal batch and five seal batches of its own, and every node
verified and relayed them all.

## Options

| option | verdict |
| --- | --- |
| Keep uploads spread, and merge records on their way | Saves messages, but no signature, state update or sync. Not built |
| Keep 1,200 volumes open, and let deals apply in the first 32 | Below the average load a volume reaches its age limit before its turn, so nearly all would close almost empty (calculated). It also needs a second state, open but waiting |
| Keep 40 volumes open (chosen) | Open means writable, as before. The migration closes the rest, which take uploads under way like any closed volume |

With this and the faster blocks, 1,000 real nodes carried the peak at a p99 of 9.5 s and 126 batches a second (measured).
The order's gain by itself was measured only in an earlier trial with sixteen fixed volumes and no catalog commits: 11.5 s.

The number of active volumes comes from the load that the ledger has recorded. If entry holders only passed senders on to the next
volume, a client without history would need up to eight round trips at the peak (calculated).

## An entry holder that takes no uploads

A volume that does not fill stays at the front, so dishonest entry holders would collect there. Clients' complaints cannot be
checked. The ledger uses where their deals go instead: a client sends to a *spare* volume after a failure, and to another active
one after a refusal. Anyone can buy that evidence for a few small deals while the network is quiet. A first design closed a volume
at its third demotion, which would have sold a new draw of holders for twelve deals. So demotion changes only the order
and the entry holder.

Closing an overtaken volume costs its holders nothing for a similar reason. If it counted as full, a quarter of the capacity
could fill only its own volumes and reach 43% of the new bytes (calculated).

One report now closes a volume with a silent holder, because only the entry holder sees the silence. That gives no new power: any
holder can stall a volume at the same cost.

Simulated with 10 of 40 operators cheating, 4,000 uploads a minute for 15 minutes, and a new client for every upload:

| strategy | seeds | p99 in the last five minutes | p99 of the whole run | bytes in the coalition's own volumes |
| --- | --- | --- | --- | --- |
| never attests | 2 | 23.2 s | 50.7 s | 0% |
| never acknowledges | 2 | 10.5 s | 28.9 s | 1.7% |
| entry holder never answers | 1 | 8.3 s | 32.9 s | 1.6% |
| entry holder drops every batch | 1 | 12.5 s | 41.8 s | 1.7% |
| drops two batches in three, and so keeps its turn | 1 | 28.9 s | 33.5 s | 0% |
| tells half of the accounts that the network is busy | 1 | 24.5 s | 26.9 s | 0% |

The last two rows showed two mistakes, which were corrected afterwards. Every resend preferred the oldest active volumes, meant as the
proven ones, but those are where such an entry holder stays; now only a released deal does, and the 28.9 s became 17.6 s. And one operator's word made a client
wait; now it takes two.

## Shares

With 1,200 open volumes, slots by capacity kept the shares even. With 40 they never bind, and double odds for those below the median
left one honest operator 14% short after a month. Odds that grow with the lag would draw a coalition together that has fallen
behind on purpose. Instead every fourth volume gives its last position to an operator that is behind, unless it has one already.

In the ledger's test of 22,400 volumes on 600 operators, with a coalition of a quarter:

| the coalition | honest operators' bytes, of their share | clients' bytes in its own volumes |
| --- | --- | --- |
| does nothing | 95% to 104% | 1.4% |
| fills its own volumes | 98% to 102% | 0% |
| fills the others' volumes | 98% to 102% | 3.0% |
| stalls every mixed volume | 104% to 154% | 3.4% |

A coalition that stalls only one victim's volumes still costs it 44% of its bytes, and itself as many (calculated). Forgiving an
operator as many lost volumes as it fills would end that, but would raise the coalition's own volumes to 6.3%.

## Cold connections

A new stream between two operators starts with a window of 256 KiB, so the first batches of a busy volume would wait about four
round trips (calculated). The entry holder therefore sends 6 MiB of padding when the volume opens.

The look-up took 0.67 s on 1,000 nodes (measured), exactly two round trips to the slowest of five operators. Preferring twelve
operators had changed nothing, because the pool divided its idle connections by 1,024 and kept one for each. They now have a
pool of their own. Asking the five nearest of the twelve would save another 0.18 s, but a nearby quarter of the operators could
then hide an earlier deal in 16% of the samples instead of 0.1% (calculated).

Fetching all balances when a gateway starts would save each account's first upload a round trip. It was dropped, because an
account that is emptied afterwards would get its refusal after five minutes instead of at once.
