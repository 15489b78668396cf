# `has_conflicting_mark` of an earlier restart erased an intact mark

Found by a model tester of the core, from the lead of one that tested the operator's tools.

- **Symptom.** After two restarts, two of four nodes started with intact marks on disks from the first base. They finalized a second chain, without a file that had a receipt.
- **Cause.** The mark records only its last restart, so the first one was new again. Its flag skips the test of the mark's height, and the reset then lowered that height.
- **Fix.** A later restart from a higher base voids the flag.
- **Test.** `has_conflicting_mark_of_an_earlier_restart_resets_no_mark`.
- **Cost.** A node with a conflicting mark that has missed two restarts needs the flag in the last entry.
- **Open.** A mark that is lost and created again after the restart records no restart, so it looks like one of the rejected chain. `has_conflicting_mark_resets_no_later_mark` shows it.
  The manual now says to remove the flag after its use, which is no fix. A new mark would have to record the restarts before it, on each path by which a node passes a base. That was not attempted.
