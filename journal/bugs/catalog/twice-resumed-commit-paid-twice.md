# A `put` that was killed twice paid twice for a commit

Found by a model that read the code for the [excess of a resumed `put`](resumed-put-exceeds-quote.md).

- **Symptom.** One `put` is killed before its commit, and the next during it. The third pays for all parts of that commit again, up to about 10 MB.
- **Cause.** The second process gave the adopted records their writer's times, in memory only. The third read the frozen logs with provisional times, so its parts had other bytes.
- **Fix.** Such a log is frozen with mode 500 instead of 400, and keeps its writer's times in every later process.
- **Test.** `resumed_commit_pays_for_no_part_again`.
- **Cost.** None.
