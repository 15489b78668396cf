# A slow uplink carried a file twice

Found by the project's long test of slow uplinks, which failed in some runs.

- **Symptom.** Eight files of 1 MB at 1 Mbit/s sent 1.13 bytes for each byte saved, and used 84% of the link.
- **Cause.** A transfer's hedge delay was fixed at its start, when the first one had the link to itself. The share of the link also
  ignored the lane for each account's first four files. Machine load was a wrong guess, and so was a run that is too short.
- **Fix.** All lanes count. Until a later transfer has succeeded, a hedge waits for the delay that applies now.
- **Test.** `transfer_that_later_ones_slow_down_is_not_repeated`.
- **Cost.** A gateway with many light accounts hedges later, by twice the time that a file takes at its share of the link.
- **A second cause was in the test.** It measured 71% to 75% for a gateway with files of 100 KB at 100 Mbit/s. A trace showed that nearly all bytes
  had passed after 66 s of the measured 85: any later request of 1,200 bytes or more counted as a file. The proxy now recognizes a marker in the files.
- **So was a third.** A new assertion limited large requests to 30 s after the files, and a `put` of 800 MB failed it with 33 s and 57 s. The request was the catalog entry of 1,207 bytes,
  which `put` sends once it has the receipt. In that case alone, the last large request may now follow the file by 90 s and the receipt by 10 s. Both limits are looser than the first form of the test, in which the share of the link left about 11 s. In all cases, the large requests after the files
  must have under 1% of their bytes. A repeated transfer counts as the file, so it lowers the share of the link and raises the bytes sent.
- **Result.** All 18 cases pass on 34ce80a, with 32 cores: 96.7% to 100% of the link, and at most 1.035 bytes sent for each byte. The entry of the 800 MB file came 52.7 s after its last byte,
  and no large request came over 0.77 s after the last receipt. So the delay is the wait for the receipt.
