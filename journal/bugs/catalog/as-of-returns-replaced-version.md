# `--as-of` returned a replaced version

Found by a model tester of the operator's tools.

- **Symptom.** Before version 3, writing earlier content to a path again erased the first time of that content.
- **Cause.** The key of version 2 has one time for each path and content.
- **Fix.** Such a commit also writes the key of version 3, which older clients ignore. Times that earlier releases have overwritten cannot be recovered.
- **Test.** `content_that_returns_to_its_path_before_version_3_keeps_its_first_time`.
- **Cost.** About 70 bytes plus the path for each version before version 3.
