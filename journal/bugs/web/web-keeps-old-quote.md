# The web page replaced a name without a warning

Found by a model tester of the web page, in Chromium.

- **Symptom.** Another browser had taken the name after the quote. An objection to a name also outlasted the other upload.
- **Cause.** The quote was kept.
- **Fix.** Store quotes again, and stops if anything has changed. An objection ends with the other upload.
- **Test.** "a name that was taken after the quote gets a warning, and a replaced file is found by its id" in `web/test/answers.test.js`.
- **Cost.** A second listing request for each file at Store.
