# An interrupted `put` replaces a later one of the unchanged content (partly open)

Found by a model tester of the catalog fixes.

- **Symptom.** A `put` of one file was interrupted just after it sent its deal. A `put` of the path's current content then exited 0, and the first one still replaced it.
- **Cause.** The second sees only final entries before it skips its write, and a `put` that uses the log saves no intent.
- **Fix.** Before it sends a replacement, `put` leaves a marker for the replaced version in `data_dir`. No write of a marked version is skipped.
- **Open.** A `put` from another `data_dir` does not see the marker. An intent would cover it, but double the time of every replacement.
- **Tests.** `entry_in_flight_does_not_replace_a_later_put_of_the_unchanged_content`, and the expected failure `entry_in_flight_does_not_replace_a_later_put_from_another_directory`.
- **Cost.** One sync of a directory for each replacement. An interrupted `put` may leave an empty file.
