# Flood tests failed on an overloaded machine

Three tests failed now and then while other builds ran.

- `gossip_flood_leads_to_a_ban…` failed again with a seventh of a CPU's time. Its sender reached 30 MiB a second, under the limit of 32, so no ban was due.
  The rate is now a field of `NetworkConfig`, and the test sets 1 MiB a second with the same burst.
- `flooding_peer` failed in two of five runs on one shared core, with 12 of 14 bans. Its pace, receipts and memory held. In the run that was examined, five mock peers had sent
  under 1.3 MB, too little for the 33 invalid messages of a ban. The test had required the bans within nine uploads, which measured the mock peers' CPU time.
  The uploads and all measurements now continue until the node has had the whole flood, for at most a minute, and the peers copy their junk instead of generating it. The limits are the same.
- `pruning::file_receipt…` passed on that core, in one run. Its cause is unknown.
