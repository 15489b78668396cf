# A false "clock ahead" hid the reason of a pause

A model tester read this in the code. A node that was paused gets many late blocks at once, and four of them counted as a wrong
clock. If finality then stalled, no new sample cleared the fault, and the fault suppressed `pause_reason`.

The blocks of one time unit now make one sample, and that fault no longer hides `pause_reason`. A wrong clock is reported
after three time units at the earliest.

Test: `blocks_that_arrive_late_at_once_are_no_sign_of_a_wrong_clock`.
