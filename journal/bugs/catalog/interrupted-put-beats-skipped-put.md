# An interrupted `put` replaces a later one of the unchanged content

Found by a model tester of the catalog fixes.

- **Symptom.** A `put` of one file was interrupted just after it sent its deal. A `put` of the path's current content then exited 0, and the first one still replaced it.
- **Cause.** The second sees only final entries before it skips its write, and a `put` that uses the log saves no intent.
- **First fix.** A marker in `data_dir` kept the replaced version from being skipped. A `put` from another `data_dir` did not see it.
- **Fix.** The second `put` saves a [confirmation](skipped-put-loses-to-spooled-upload.md), which fails the first one's guard. The markers are gone.
- **Test.** `entry_in_flight_does_not_replace_a_later_put_of_the_unchanged_content`.
- **Cost.** That of the confirmation.
