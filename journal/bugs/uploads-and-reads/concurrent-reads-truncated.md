# Reads got 200 and were then cut short

A model tester of the limits started 1,024 reads at 250 KB/s each. About 770 were closed after their status. The repair test had
met this before, and had been cut to 32 connections.

The server admitted every read, and closed connections once their segments exceeded its buffer limit. It also took a reader for
lagging after one second in which its socket accepted nothing, although a socket accepts in bursts.

A download now reserves its buffer before its status is sent, or gets `503`. It keeps the buffer unless it falls behind 64 KiB/s,
and bytes that it took early count for up to 16 s.

Cost: a server sends 256 downloads of 1 MiB or more at a time, and 64 more for addresses that have few. A stalled download keeps
its buffer for up to 17 s.

Test: `download_is_refused_first_and_then_evicted_only_if_it_lags`.
