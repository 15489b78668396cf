# The web page's price was below the charge

Found by a model tester of the web page, in Chromium.

- **Symptom.** The account paid more than the quote.
- **Cause.** Names were not priced.
- **Fix.** The page states a maximum with the names, and compares the balance with it.
- **Test.** "the stated maximum covers the charge, and an objection ends with the other upload" in `web/test/answers.test.js`.
- **Cost.** The maximum assumes a catalog commit for every file, so it is far above the charge for many small files.
