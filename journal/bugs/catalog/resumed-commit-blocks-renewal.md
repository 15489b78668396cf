# A resumed commit broke reads one term later

Found by a model tester of the command-line client.

- **Symptom.** `ls` and `get` failed with `cannot read catalog file`, and `renew` paid without listing.
- **Cause.** The resumed commit reused the old deal of a part, in a run that claimed the expiry of newer files.
- **Fix.** A commit reuses an old deal only if it lasts as long as the run claims.
- **Test.** `resumed_commit_reuses_no_part_that_expires_before_a_newer_file`.
- **Cost.** Such a part is paid for twice.
