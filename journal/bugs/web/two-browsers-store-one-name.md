# Two browsers stored one name without a warning

Found by a model tester of the web page.

- **Symptom.** Both pressed Store before either file was saved, and one file became an earlier version.
- **Cause.** The page checked the catalog, which lacks pending uploads, and then wrote without a condition.
- **Fix.** The page sends the file id that it saw as `replaces`. The gateway compares it with the catalog and its pending names, and guards the write against other gateways. The page offers "Store it anyway".
- **Regression.** A model tester showed that an earlier request whose body was still arriving then replaced the guarded write. Such a request now causes `409` too.
- **Tests.** `check_slow_upload_refuses_a_later_one_with_replaces`, and "a name whose other upload is still pending gets a warning" in `web/test/answers.test.js`.
- **Cost.** One read of the catalog for each upload of the page. The loser of a race between two gateways pays for its file.
