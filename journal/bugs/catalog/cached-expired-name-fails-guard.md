# An expired name in a cache erased an acknowledged conditional write

Found by a model tester of the catalog.

- **Symptom.** A gateway acknowledged a PutObject with `If-None-Match: *` for an expired path. After an unrelated `put`, the object was gone.
- **Cause.** The gateway could not read the expired record, so its guard had time 0. The client had the record in its cache, failed the guard, and committed that result.
- **Fix.** If a part of the catalog has expired, a guard's time is at least half a term before the present. No expired record is later.
- **Rejected.** The time of the writer's state. A resumed write keeps an earlier time, so two conditional writes could both succeed.
- **Test.** `cached_expired_name_does_not_fail_a_guard`.
- **Cost.** In such a catalog, a guard misses a racing write that is resumed after more than half a term.
