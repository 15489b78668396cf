# A paid but unlisted renewal was ignored after the old term

Found by a model's reading of the code. `expiries` saw the later deal on the network and dropped the file from its list, so its
paths kept the old term. It now reports the file as `partly_renewed`.

A related lead was a row of `expiries --json` without `expires_at`. That is the row of an expired file, which now has the field.

Tests: `check_unlisted_renewal`, `check_manual_renewal`. Cost: none.
