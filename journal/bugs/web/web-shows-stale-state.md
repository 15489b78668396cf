# A file's page showed a stale state

Found by a model tester of the web page, in Chromium.

- **Symptom.** The state and the copy count never changed.
- **Cause.** The page asked once.
- **Fix.** A visible file's page asks again every five seconds.
- **Test.** "a file's page follows its state, and explains it" in `web/test/answers.test.js`.
- **Cost.** Three requests every five seconds.
