# A transient read error erased a volume's log

A model tester of the node made all reads of a holder's volume logs fail with EIO for a few seconds. The holder replaced an intact log with an empty one, and
its sealed copy was useless without the salts. The fix for [bad sectors](bad-sector-not-healed.md) had caused this for short logs. Longer logs, spools and
staged uploads already read every EIO as zeros. The copy of a damaged log was made by reading it, so it failed too, and that error was ignored.

A page now counts as a bad sector only if it fails before and after a successful write, sync and read in the same directory. A damaged volume log is kept
by a hard link, and is restored at the next load if it has become readable and no version has replaced it.

The tests are `only_a_page_that_fails_on_a_working_device_reads_as_zeros` and `log_that_was_unreadable_for_a_moment_is_restored`. The cost is one sync
for each unreadable page.

That left the error that hides only some records: a version remained, so nothing was restored. Each scan now replays the kept log, and adds its
missing proofs and its longest versions if their bytes verify. New outboards also used to overwrite those of the hidden versions. The test is
`records_that_were_unreadable_for_a_while_are_restored`.
