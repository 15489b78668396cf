# A killed and resumed `put` can pay more than its quote (open)

Found by `scripts/measure-client.sh resume 200000`, once, on version 2.

- **Symptom.** That run paid 0.23% more than its quote, about 5.7 million credits. It did not tell the files' price from the catalog's, and it included a third, unchanged `put`. Three later runs paid exactly the quote for the files, and under 24,000 credits more for the catalog.
- **Cause of that run.** Not established. It was killed once, and version 2 did not backdate, so neither cause below applies. The amount fits the paths of one catalog part of 2 MiB, which `put` lists again if it cannot read that part. It also fits 470 files that were paid twice. A merge does not fit: seven commits start none.
- **Found instead.** A [second kill](twice-resumed-commit-paid-twice.md) made a commit pay again, which is fixed. And if other writers are active, or under protocol version 3, a resumed commit moves its times back to the catalog's clock. If the killed process's clock was ahead of that, the parts get other bytes and are paid again.
- **Why that stays.** With the paid parts, the killed `put` would [replace later writes](fast-clock-killed-put-wins.md). No other fix was tried.
- **Test.** `backdated_commit_of_a_fast_clock_pays_for_no_part_again` is expected to fail.

Ended by [the catalog as a replay of its log](../../decisions/catalog-as-log-replay.md), which resumes no commit.
