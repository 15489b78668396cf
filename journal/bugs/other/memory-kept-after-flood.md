# A gateway kept the memory of closed connections

A model tester of limits saw 1.1 GiB ten seconds after a flood.

- **Cause.** Nothing leaked, but glibc returns freed memory only from the end of a heap. After 6,000 connections with incomplete
  request heads had closed, a gateway still had 310 of 312 MiB.
- **Fix.** The server calls `malloc_trim` once half of its connections, and at least 256, have closed. Another allocator
  [was rejected earlier](../../decisions/node-threads.md).
- **Test.** `gateway_returns_the_memory_of_closed_connections`. The same flood now leaves 7 MiB.
- **Cost.** One foreign function, which locks each heap while it runs.
