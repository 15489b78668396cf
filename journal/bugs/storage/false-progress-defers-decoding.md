# False progress records deferred a decoding

Found by reading the rule by which redundant repairs yield.

- **Symptom.** A replacement did not decode a volume for up to seven minutes, even if it was idle, while a saboteur recorded progress.
- **Cause.** It yielded to a replacement that was ahead. Checking the partial records would not help, since a saboteur can really seal that slowly and never finish.
- **Fix.** Only attested copies rule a decoding out. Unchecked progress puts it after the node's needed repairs and other decodings, as it does with an ordinary repair.
- **Test.** `idle_replacement_decodes_although_another_one_records_progress` in `zinvault-holder`.
- **Simulation.** The new scenario `mass-failure-false-progress` met the 15 minutes in 30 seeds on 20 operators even before the fix, so the feared miss was not reproduced there.
- **Cost.** Two idle replacements may decode the same volume, which reads up to 17 GiB more.
