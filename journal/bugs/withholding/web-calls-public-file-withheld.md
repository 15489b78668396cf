# The web page called a public file withheld

Found by a model tester of the web page, in Chromium.

- **Symptom.** Its history said "Withheld".
- **Cause.** Another account had stored it.
- **Fix.** The page says so, and tells a withheld file's owner that it can download.
- **Test.** "a file's page follows its state, and explains it" in `web/test/answers.test.js`.
- **Cost.** None.
