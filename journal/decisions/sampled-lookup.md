# An upload's look-up asks a sample

## Problem

A gateway at one upload a second used 90 ms of CPU for each on the large network, and hosts with 50 gateways had 400 threads for each. The first guess was
the certificates. The code shows a larger cost, the look-up of an earlier deal, which [needs over a third of the weight](../bugs/uploads-and-reads/five-operators-hide-file.md): 226 requests at 600
operators. Its slowest 25 were dropped, which closed their connections, and the others were closed after 20 idle seconds. Each new connection resolved its name on a new thread.
Batches were 200 ms apart. For 9,000 gateways that is 75,000 requests a second, nearly all on new connections (calculated).

## Options

Calculated for 600 equal operators. The time is that of the needed answer, with round trips of 0 to 0.4 s.

| design | requests | time | a false "new" with a third lying; with half | if a fifth is silent |
| --- | --- | --- | --- | --- |
| A random third of the weight, as before | 226 | 0.36 s | never; practically never | a timeout, until they are avoided |
| The nearest third | 226 | 0.15 s | never; whenever the liars are near | the same |
| 56 of 66 draws | 63 | 0.34 s | 2⁻⁵⁵; 2⁻²⁸ | 79% of the samples fail |
| **86 of 120 draws** | 109 | 0.29 s | 2⁻⁵⁶; 2⁻²⁰ | 1% fail |

The sample was rejected earlier because a client that reaches only liars cannot replace its silent members. It replaces none: it either has 86 draws or
gives way to the full quorum. So it is only a shortcut for a new file. A listed file, a 404 and an account's state need the quorum as before.

**This is a weaker guarantee, in three ways.** With a third lying, a second charge has a probability of 2⁻⁵⁶ for each sample instead of none. Between a third and
half it rises to one in a million (2⁻³⁹ at 40%), where a random quorum was almost never fooled. And an observer who learns a sample can fool that client by corrupting about 80 operators instead of
201. A draw therefore lasts only ten minutes. A new sample for each upload would close that gap, and open 109 connections each time.

The slowest requests now run to their end, idle connections last 100 s, six batches may follow each other without a pause, and names are cached and resolved eight at a time.

## Result

`cargo bench -p zinvault --bench gateway_cost` runs a real gateway against 600 mock operators, with one upload of 280 KB a second. Connections are warm and addresses are
literal there, and the cores are about twice as fast as those of the large network, so fe01e26 is far below its 90 ms.

| | fe01e26 | now |
| --- | --- | --- |
| look-up requests for each upload | 225 | 106 to 112 |
| CPU for each upload, with the idle 3 ms a second | 31 and 33 ms | 23.5, 25 and 26 ms |

The machine was overloaded. On 1,000 nodes, gateways at 5.5 uploads a second used 27 ms for each. **The target of 20 ms is missed.**

A third of the profile is one certificate of 401 signatures, which was already verified once, in a batch, and about two fifths are the look-up's requests, at
some 80 µs each. The rest is flat. One worker thread instead of 16 gave 23.3 against 24.0 ms. Another allocator has [lost twice](node-threads.md), and was not tried again.
The smaller sample would save about 4 ms and lose time. Answers that operators sign and a near node gathers would save the requests, but add 86 signatures and a hop.
