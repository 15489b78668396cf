# The web page stayed signed in

Found by a model tester of the web page, in Chromium.

- **Symptom.** After Sign out and Stay, the account was still usable.
- **Cause.** The prompt cancelled the reload.
- **Fix.** Signing out does not prompt. A capturing listener did not suppress the prompt.
- **Test.** "signing out cannot be cancelled halfway" in `web/test/answers.test.js`.
- **Cost.** None.
