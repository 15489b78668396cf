# Raising the base of a restart stopped finality

A model tester of the operator's tools started two survivors on too low a base, and then all four on the right one. The two had voted in the first round of the
reduced voter set. Their marks knew a restart only by the hash of that set, which is the same for both bases within an epoch, so they never voted in that round again.

The mark now has a hash of the set and the base. A mark with a final block above the new base is still kept. The test is
`survivors_that_have_voted_on_too_low_a_base_continue_from_a_higher_one`. The fix costs nothing.

The same model tester had all operators lose their chain stores and keep their marks, whose votes were for blocks that nobody had any more. The Recovery table now
has a row for that, which resets the marks as after [conflicting chains](conflict-recovery-stalls-finality.md).
