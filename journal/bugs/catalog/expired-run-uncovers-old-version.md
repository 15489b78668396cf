# An expired commit uncovered the version that it had replaced

Found by a model tester of the command-line client.

- **Symptom.** Both versions of a path expired, with all other files of the account. The first one's bytes were then stored under another path. `get` and `restore` of the old path gave them, and `ls --versions` called them current.
- **Cause.** The first commit's file had been renewed, because the second version outlived it. The second commit expired first, and readers skip an expired run.
- **Fix.** A reader that passes an expired run also skips each name that expired no later, since that run may have replaced it. A merge keeps the latest such expiry in the head, as a run without parts.
- **Limit.** It missed [`--as-of`](as-of-ignores-expired-commit.md).
- **Test.** `expired_commit_does_not_uncover_the_version_that_it_replaced`.
- **Cost.** Such expired paths are no longer listed.
