# The web page showed false prices, copies and verdicts

A model tester of the web page saw each of these in Chromium. Most had one cause: the page asked once, and kept showing the answer.

| What it showed | Cause | Fix |
| --- | --- | --- |
| "0 credits" and the old receipt for a file in the second half of its term | Any unexpired deal counted as reused. | The quote follows the gateway's rule, and the page asks for the latest receipt. |
| A price below the charge | Names were not priced. | The page states a maximum with the names, and compares the balance with it. |
| No warning for a name that another browser took after the quote | The quote was kept. | Store quotes again, and stops if anything has changed. |
| A green verdict after the same path was chosen again | Chromium fires `cancel`, not `change`. | `cancel` clears the field and the verdict. |
| A stale state and copy count | One request. | A visible file's page asks again every five seconds. |
| "Withheld" in the history of a public file | Another account had stored it. | The page says so. |
| No result for the id of a replaced file | The search covered current paths. | It falls back to the account's receipt. |
| Still signed in after Sign out and Stay | The prompt cancelled the reload. | Signing out does not prompt. A capturing listener did not suppress the prompt. |

The same change tells a withheld file's owner that it can download, names Office documents by their members, keeps directories in the name of a receipt,
and drops the objection to a name once the other upload has ended.

The tests are in `web/test/answers.test.js`. The cost: a second listing request for each file at Store, and three requests every five seconds for an open
file's page. The maximum assumes a catalog commit for every file, so it is far above the charge for many small files.
