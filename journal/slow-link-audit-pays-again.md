# An unchanged `put` paid again on a slow link

Found by a model tester of the command-line client.

- **Symptom.** With holders of version 3, a second account's deal and 4 MB/s, 19 MB of intact files cost 13 million credits again.
- **Cause.** The new [audit of every chunk](old-holders-hide-damaged-chunk.md) had up to 1,536 requests pending, and one timeout at all holders counted as damage.
- **Fix.** A client runs eight batches at a time, and tries each three times.
- **Test.** `one_failed_proof_request_at_each_holder_of_an_earlier_release_is_no_damage`. No test covers the limit of eight.
- **Cost.** Those audits take longer on a fast link.
