# A `put` of unchanged content lost to an upload that waited in a spool

Found by a model's review of the intents.

- **Symptom.** A gateway answers `202` for a path and stops. `put` confirms the path's old content. The gateway resumes, and replaces it.
- **Cause.** The skipped `put` leaves no record, and the upload has left none yet.
- **Fix.** `put` cannot tell this case from a plain repeat, so every repeat now leaves a record: a confirmation of ranges of paths. Readers treat it as a write when they order a resumed, guarded, adopted or late one, but it adds no version and changes no date. Afterwards `put` reads the catalog again, and writes each skipped path that an [earlier](confirmation-reverts-later-write.md) write has changed since its first read.
- **Rejected.** An intent, because a gateway must accept uploads during an outage. A record for each file, because a nightly `put` would pay for its whole tree. One record for a directory's name, because it would discard uploads to listed paths that have no local file.
- **Limit.** A range also covers the [new path of a killed `put`](confirmation-covers-unpublished-path.md).
- **Tests.** `put_of_unchanged_content_outlasts_earlier_uploads`, and `catalog::tests::confirmation`.
- **Cost.** A `put` with nothing to change was free. It now takes about 1,400 credits and the time of one upload, or a commit before protocol version 3, and fails on a lower balance. Each further range adds about 60 credits and two paths. `put` keeps about 50 bytes of memory for each file.
