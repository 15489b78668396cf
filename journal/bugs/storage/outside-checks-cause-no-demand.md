# An outsider's spot check caused no demand

Found by a model's review of the audits, and reproduced with the holders' state machines.

- **Symptom.** Once parity had ended a volume's standbys, three holders that excused each other got no demand. Only scheduled audits, which reach a copy about once a day,
  and clients' audits found their deleted copies.
- **Cause.** An operator outside the volume requested a heartbeat after a failed check, and then forgot the failure. It also accepted the refusal `withheld` as a pass.
- **First rejected.** Honest holders gave that refusal for an expired deal of a withheld file, whose positions the ledger did not have. Version 4 now [locates them](../uploads-and-reads/expired-deal-keeps-file-public.md).
- **Fix.** An outsider checks one failed copy again every 30 s, beside its random check, until the copy passes, is suspended or gets a demand. It samples only public
  positions, and from version 4 counts `withheld` as a failure.
- **Limit.** A holder can refuse checks and answer the demand, which costs the checker 100,000 credits. An outsider therefore makes one demand an hour, and such a holder can use that up.
- **Tests.** `outsider_demands_audits_of_three_holders_that_excuse_each_other`, `holders_that_refuse_only_outsiders_cost_each_one_deposit_in_an_audit_period`,
  `outsider_requests_no_withheld_chunk` and `refusal_of_a_public_chunk_fails_an_outside_check`. All failed without the fix.
- **Changed test.** `a_holder_that_sends_heartbeats_but_fails_its_checks_gets_ever_fewer_demands` counted all demands, and found 7 and 11 with the four outsiders'.
  Its bounds now apply to the co-holders' demands, and each outsider may make one.
- **Cost.** A damaged copy also draws outsiders' demands. A check between an order and the location of its deals can cause one request for a heartbeat.

Before version 4 the refusal still passes: `refusal_of_a_public_chunk_fails_an_outside_check_in_version3` is expected to fail.
