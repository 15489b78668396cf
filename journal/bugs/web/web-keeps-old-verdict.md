# The web page kept a verdict for a changed file

Found by a model tester of the web page, in Chromium.

- **Symptom.** The verdict stayed green after the same path was chosen again.
- **Cause.** Chromium fires `cancel`, not `change`.
- **Fix.** `cancel` clears the field and the verdict.
- **Test.** "a verdict is cleared when the same path is chosen again" in `web/test/answers.test.js`.
- **Cost.** None.
