# An outsider's spot check causes no demand

Found by a model's review of the audits, and reproduced with the holders' state machines. It is open.

- **Symptom.** Once parity has ended a volume's standbys, three holders that excuse each other get no demand. Only scheduled audits, which reach a copy about once a day,
  and clients' audits find their deleted copies. Parity protects the files meanwhile. One honest holder or standby is enough for a demand.
- **Cause.** An operator outside the volume requests a heartbeat after a failed check, and then forgets the failure. It also accepts the refusal `withheld` as a pass, which was read but not tested.
- **Rejected on paper.** Keeping the failures is useless alone, since the holders would answer `withheld`. An outsider cannot refute that answer: honest holders give it for an
  expired deal of a withheld file, whose positions the ledger does not have. A demand for those positions would publish withheld bytes or suspend an honest holder.
  A fix needs the ledger to locate such deals first.
- **Test.** `outsider_demands_audits_of_three_holders_that_excuse_each_other` in `zinvault-holder` is expected to fail.
