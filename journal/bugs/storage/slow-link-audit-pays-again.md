# An unchanged `put` paid again on a slow link

Found by a model tester of the command-line client.

- **Symptom.** With holders of version 3, a second account's deal and 4 MB/s, 19 MB of intact files cost 13 million credits again.
- **Cause.** A new [audit of every chunk](old-holders-hide-damaged-chunk.md) downloaded 450 MB. By the code, a timeout at all holders counted as damage.
- **Failed attempt.** With eight batches at a time and three tries for each, the account still paid 14.6 million credits.
- **Fix.** That audit was reverted to a sample. No test of the project covers the slow link.
- **Cost.** Those holders can hide a damaged chunk again.
