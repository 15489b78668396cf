# Another account's files were reported as expired

A model tester of the command-line client restored another account's manifest. `expiries` and `renew` then failed on its live files.

`restore` saved those receipts under the restoring account's name, and the listing trusts names. A receipt is now named
after the account of its deal. For receipts that earlier releases misnamed, `expiries` reads the account from the file
before it reports an expiry, which costs one read for each expired file without a path.

Test: `receipt_is_named_after_the_account_of_its_deal`. No test covers the misnamed receipts yet.
