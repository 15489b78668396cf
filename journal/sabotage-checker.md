# The sabotage checker leaves volumes out

A review of the simulator found that `mass-failure-sabotage` did not count the volumes whose surviving holders are all saboteurs.
It now times every such volume that honest operators can copy or decode, as `refused_repair_s`, and a miss is a violation.

They do miss the 15 minutes, and that is still open. A replacement decodes such a volume only after its other repairs. An earlier
trial decoded beside them: the worst of twenty seeds fell from 2,007 to 1,571 s, and the other volumes rose from 878 to 916 s.
Decoding one volume reads 17 GiB, and an honest operator gets up to three, so no order of the present work fits the deadline.

Test: `mass_failure_is_repaired_in_time_although_a_quarter_sabotages` in `zinvault-sim`, which is expected to fail only on that figure.
