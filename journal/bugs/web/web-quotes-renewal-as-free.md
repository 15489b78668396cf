# The web page quoted a renewal as free

Found by a model tester of the web page, in Chromium.

- **Symptom.** It showed "0 credits" and the old receipt for a file in the second half of its term.
- **Cause.** Any unexpired deal counted as reused.
- **Fix.** The quote follows the gateway's rule, and the page asks for the latest receipt.
- **Test.** "a file in the second half of its term has its full price, and gets the latest receipt" in `web/test/answers.test.js`.
- **Cost.** None.
