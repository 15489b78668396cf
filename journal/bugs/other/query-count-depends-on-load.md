# `many_uploads_share_their_queries` failed on a busy machine

Seen in test runs. Stopping the process for 50 of every 55 ms repeated it, with 460 queries against a limit of 160.

The first guess was hedged requests, but long pauses did not fail the test. The mock added a block every 50 ms, so a slow client
spread its uploads over more blocks, and each block with deals needs its own queries. A block now also waits for 25 deals.
The limits are unchanged.
