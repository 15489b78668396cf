# The web page blamed another file for every conflict

Found by a model tester of the gateway.

- **Symptom.** "Another file has taken this name" appeared although no other file had the name.
- **Cause.** `name_taken` also covers a pending upload, even of the same bytes, and a deletion or confirmation after the `202`. The page's text described only one cause.
- **Fix.** The text holds for all causes, and tells the user to look the name up. The details keep the gateway's own message.
- **Test.** "a pending upload of the same file is not reported as another file" in `web/test/answers.test.js`.
- **Cost.** None.
