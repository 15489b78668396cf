# Flood tests failed on an overloaded machine

Three tests failed now and then while other builds ran.

- `gossip_flood_leads_to_a_ban…` failed again with a seventh of a CPU's time. Its sender reached 30 MiB a second, under the limit of 32, so no ban was due.
  The rate is now a field of `NetworkConfig`, and the test sets 1 MiB a second with the same burst.
- `flooding_peer` failed in two of five runs on one shared core, with 12 of 14 bans. Its pace, receipts and memory held. In the run that was examined, five mock peers had sent
  under 1.3 MB, too little for the 33 invalid messages of a ban. The test had required the bans within nine uploads, which measured the mock peers' CPU time.
  Allowing a minute for the bans made the test weaker, and was undone. The mock peers are cheaper instead: they copy their junk, each malformed flood has its own thread, and one on gossip pauses while it has over 4 MiB unsent.
  The threads alone left 13 of 15 bans. With the pause, three runs passed at a load of over 130 on eight cores, one of them confined to one core. A second run on that core missed a receipt's 15 intervals.
- `pruning::file_receipt…` passed on that core, in one run. Its cause is unknown.
