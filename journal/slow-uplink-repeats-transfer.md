# A slow uplink carried a file twice

Found by the project's long test of slow uplinks, which failed in some runs.

- **Symptom.** Eight files of 1 MB at 1 Mbit/s sent 1.13 bytes for each byte saved, and used 84% of the link.
- **Cause.** A transfer's hedge delay was fixed at its start, when the first one had the link to itself. The share of the link also
  ignored the lane for each account's first four files. Machine load was a wrong guess, and so was a run that is too short.
- **Fix.** All lanes count. Until a later transfer has succeeded, a hedge waits for the delay that applies now.
- **Test.** `transfer_that_later_ones_slow_down_is_not_repeated`.
- **Cost.** A gateway with many light accounts hedges later, by twice the time that a file takes at its share of the link.
- **Open.** The long test still fails in one of its 18 cases: a gateway used 71% of 100 Mbit/s for files of 100 KB, in one run on a busy machine. The cause is unknown.
