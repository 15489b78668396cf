# 64 stalled uploads blocked their account

A model tester of limits sent one byte in 10 s on 64 connections. Each had reserved 2 MiB in advance, which together was the
account's share of the receive buffers. A body whose part takes over 5 s now keeps 32 KiB, and goes to disk in parts of that
length. Its file is open only during a write. Closing such uploads was rejected: many parallel uploads over one slow link
would then evict each other.

Test: `stalled_body_returns_its_buffer_and_loses_no_byte`.
Cost: an `open` for each part, and a file of its own for a slow upload above 32 KiB.
