# A short outage drops the condition of `replaces`

Found by a model tester of the client and gateway fixes.

- **Symptom.** While the nodes paused for 3.1 s, an upload with `replaces=none` replaced a confirmed name. The old file stayed as a version.
- **Cause.** `evaluate_replaces` returned no guard after two seconds, or with an incomplete catalog.
- **Fix.** After two seconds, the last known state may accept the upload, with a guard that any later change fails. That state must be complete and have the gateway's own writes. Otherwise the request waits up to ten seconds for the catalog, and then gets `503`.
- **Test.** `replaces_is_checked_during_an_outage`.
- **Cost.** During an outage, some uploads with `replaces` get `503` instead of `202`.
