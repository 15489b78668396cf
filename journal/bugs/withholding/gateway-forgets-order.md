# A gateway served a withheld file once the ledger stopped answering

A model tester of withholding cut one holder off, withheld a file and killed the other nodes. In 3 of 9 runs the gateway, which
had answered `451`, sent the file.

A failed order query allowed the read, so that a lone holder suffices, and no answer was kept. A client now keeps the newest
proven status of every file that it has seen withheld. It applies when the query fails, or is answered from an older block.
Only an account whose catalog lists the file may then read it.

Cost: if the file was reinstated meanwhile, it gets `503` until the ledger answers.

Test: `account_withholds_its_own_deals_and_the_treasury_all`.
