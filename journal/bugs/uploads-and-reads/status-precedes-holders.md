# The status of a pending upload got `503` on a healthy network

Seen once, in the test of the OpenAPI document, half a second after the upload's `202`.

- **Cause.** The deal was final and indexed, but none of its holders had the entry in its final copy yet. The look-up counts that as an unreachable volume.
- **Fix.** While the gateway has an acknowledged upload of the file pending, it repeats a failed search for up to two time units.
- **Rejected.** Answering `pending` from the upload alone: the file may have been saved before, in the volume that does not answer.
- **Test.** `search_is_repeated_only_while_the_holders_may_lag` covers the retry. The lag itself was not reproduced.
- **Cost.** In an outage, such a status gets its `503` 20 s later. Another gateway can still answer `503` in that moment.
