# Duplicate decodings made a repair miss its 15 minutes

Found by a sweep of the simulator: `mass-failure-false-progress --nodes 20 --operators 20 --blocks 24 --seed 4100004` had `refused_repair_s` 900.8.

- **Where the time went.** The peers' links decode about 5.5 GiB in 100 s, and were busy from the first minute on. The 36 refused volumes need 36 GiB,
  and 46 were decoded. Five honest replacements decoded the last volume at once, and slowed each other.
- **Cause.** Since the fix for [false progress](false-progress-defers-decoding.md), every idle replacement decoded behind a leader, however fast that was.
- **Wrong guess.** Decodings of shards took none of the bandwidth.
- **Fix.** A replacement measures its own decoding rate and the leader's from their seal records. It decodes behind a leader only if it expects to need less than
  two thirds of the leader's remaining time, if it has not decoded for 60 s, or if the leader has recorded nothing for 30 s. A decoding has a record every 10 s instead of 30 s.
- **First attempt.** With records every 30 s and an own rate that counted for 400 s, the seed still took 852 s: replacements started together, and yielded to false progress on idle links.
- **Result.** The seed takes 841 s. Seeds 4100001 to 4100032 take at most 852 s with false progress, and 869 s in `mass-failure-sabotage`, where the refused volumes take 843 s.
- **Test.** `replacement_decodes_behind_a_leader_only_if_it_can_finish_first` in `zinvault-holder`.
- **Cost.** While the links are saturated, false progress can again defer one volume's decoding, by at most seven minutes. The links then decode other volumes.
  An operator sends three times as many progress records while it decodes.
- **Not changed.** `repair_s` is bound by sealing: 13 honest operators at 48 MiB/s need about 690 s for 0.45 TB, and start after 55 s.
