# A short outage drops the condition of `replaces` (open)

Found by a model tester of the client and gateway fixes.

- **Symptom.** While the nodes paused for 3.1 s, an upload with `replaces=none` replaced a confirmed name. The old file stayed as a version.
- **Cause, read from the code.** `evaluate_replaces` returns no guard after two seconds.
- **Possible fix, not built.** Use the local view, and answer `503` if that is incomplete.
- **Test.** None.
