# The load generator, and networks on several hosts

## Problem

The generator was written for 20 nodes on one machine. It read `/proc` for the nodes' CPU and memory, and fetched every
block from every node. Its read p99 was 0.2 to 0.6 s under load against 3.5 ms alone (measured), and it was unknown how
much of that was its own.

## Fetching receipts

At 200,000 uploads a minute about 270,000 are pending (calculated), far more than a process has ports.

| Option | Cost (calculated) | Error |
| --- | --- | --- |
| A long poll for each upload | 270,000 connections | None |
| Before: the oldest 1,024 hold long polls, and overdue uploads poll each second | One request for each receipt, but 20,000 a second for each minute of a stall at 20,000 a minute, on the connections that reads used | 1,024 slow uploads hold back the ready receipts behind them, by up to two blocks |
| Each upload polls after each block | Several requests for each receipt, since the gateway gets its receipts some time after the block | The polling interval, in the tail too |
| Chosen: the oldest hold long polls, and the others ask once if those are blocked | One request for each receipt, and none during a stall | None for the oldest. For the others, a tenth of a block interval and the length of a sweep |

The long polls count as blocked when none returns although the gateway has fewer pending uploads than the generator.

Reads now have their own threads and connections, receipts are verified on a quarter of the cores after their arrival is
timed, and content is generated once and hashed only if it is accepted. The gain of each of these is not measured. The
report has `generator_cpu_cores` and `send_delay_p99_s`, so each run shows whether the generator limited it.

## Throughput

Receipts arrive in one burst for each block, so in a 60 s run one slow block lowers `receipts_per_minute` by 10% or
more: 100,000 offered gave 89,600 with no refusal (measured). `saved_per_minute` counts at acceptance instead. It cannot
see a growing backlog, so it means something only together with the latency.

## Several hosts

The only assumption is that a directory can be copied and a command run on each host. A coordinator would need a control
protocol, and keys derived from a shared seed would need a second way to create a network. So one machine creates the
directory, with relative paths in its configurations, and each host starts its share of a copy. A genesis that was 150 s
old, with three hosts starting 15 s apart, was ready within 15 s of the last start (measured on loopback addresses,
production profile, ten operators).

## Power loss

The first script held one `curl` process for each pending upload, which would be 27,000 at 20,000 a minute (calculated).
The generator now writes the record and checks it, with the same checks and the comparison of the nodes' chains.
