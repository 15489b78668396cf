# A gateway refuses a withheld file to its owner in an outage (open)

Found by a model tester of the client and gateway fixes.

- **Symptom.** With one holder up, `get` reads the file, and the gateway answers `503`.
- **Cause, read from the code.** The gateway's local catalog view probably lacks the upload.
- **Possible fix, not built.** Remember the readers whose receipts were verified.
- **Test.** None.
