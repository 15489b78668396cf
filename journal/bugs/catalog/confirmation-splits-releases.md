# A confirmation erased a write that an earlier release had acknowledged

Found by a model tester of the confirmations, which had caused it.

- **Symptom.** A gateway of protocol version 3 answered `200` to a PutObject with `If-Match`, which overlapped an upgraded client's `put` of unchanged files. Upgraded readers did not list the object.
- **Cause.** They failed its guard for the confirmation, which the earlier release ignores.
- **Fix.** Only a confirmation from protocol version 4 fails a condition. Before that, the write applies, since its condition still holds.
- **Test.** `confirmation_fails_no_condition_before_protocol_version_4`.
- **Cost.** One byte for each range.
