# A holder kept its pay with nine tenths of its chunks

Found by a review of the audits. The storage estimate averages eight audits, so its noise allows no limit above 87%.

Protocol version 4 adds an average over 256 audits with a limit of 97%, which is seven standard deviations below an honest holder. It leaves out
unanswered ranges, or eight hours offline would cost pay for days. It counts in parts per trillion, because a small range weighs less than the
rounding of a ppm. Keeping 90% now costs pay after about four days, and 95% after ten (calculated).

That left a margin of 3%. A second average, over 4,096 audits with a limit of 99.2%, finds a missing 3% in about two months and 1% in nine (calculated).
The limit is no higher because capping each range's estimate biases an honest holder of many small ranges by up to 0.26%.

Cost: 16 bytes of state for each operator. A holder that has restored its chunks waits days for its full pay, or months after a long deficit.

A margin of 0.8% stays open, and some margin must. Telling a missing part p from none takes about 49 / p² hits of 2 KB on the ledger, and a cheater keeps
its pay until they have accumulated: 44 years for 0.1%.

Tests in `zinvault-ledger`: `holder_of_nine_tenths_loses_weight_in_every_audit_after_a_week`, which shows the fault in version 3,
`long_term_estimate_finds_a_missing_twentieth_and_spares_honest_holders`, `holder_that_drops_a_hundredth_loses_pay_within_a_year` and,
expected to fail, `holder_that_drops_half_a_percent_loses_pay_within_ten_years`.
