# A repair misses an interim copy

A model tester of storage and repair suspected it from the code. A repair asks the first eight interim candidates. Their
order started at a hash modulo the number of assignable operators, and the suspensions that follow a stall change that number.

The start is now a fraction of all registered operators, so suspensions do not move it. While a volume has no good copy, each
attempt also asks another eight candidates, which covers all in time.

Test: `repair_finds_an_interim_copy_after_the_suspensions_that_follow_a_stall` in `zinvault-holder`.

Cost: in a stall during a rolling upgrade, old and new releases use different orders. A volume can then get more or fewer interim copies.
