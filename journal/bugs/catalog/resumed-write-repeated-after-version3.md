# A write from before version 3 was applied again after it

A model tester of upgrades resumed a committed write after the activation. The search for its series skips runs below the
series' height, and runs of version 2 have no heights. A series that begins without a catalog log now has height 0, which
searches all runs, as does every resumed write.

Tests: `write_from_before_the_log_is_not_repeated_or_unsuperseded_in_it`.
Cost: one look-up in every run for such a write.
