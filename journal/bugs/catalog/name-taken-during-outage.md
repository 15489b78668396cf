# `put` could hide files that it could not read

Found by a model's reading of the code.

- **Symptom.** With the catalog's head unreachable, a second directory of one name replaced the files of the first.
- **Cause.** An unreadable name counted as unused.
- **Fix.** The commit records the unverified name, and its readers move the files to `NAME~2` if they conflict. Refusing the `put` was tried first, and broke the promise that writes work during an outage. It remains for networks before version 3. A unique suffix was rejected, since it would rename every directory that is stored during an outage.
- **Test.** `name_that_is_taken_while_the_head_is_unreachable_hides_no_other_local_path`.
- **Cost.** After a conflict, the history of the old paths shows the other files for a millisecond.
