# The web page did not find a replaced file

Found by a model tester of the web page, in Chromium.

- **Symptom.** A search for its id had no result.
- **Cause.** The search covered current paths.
- **Fix.** It falls back to the account's receipt.
- **Test.** "a name that was taken after the quote gets a warning, and a replaced file is found by its id" in `web/test/answers.test.js`.
- **Cost.** One request.
