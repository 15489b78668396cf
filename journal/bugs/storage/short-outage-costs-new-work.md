# Two minutes offline cost an operator new work (open)

Found by a model's comparison of the documents: the operator's manual says that such an outage costs nothing. [Earned pay](short-outage-costs-standby-pay.md) is now kept. Three costs remain.

| cost | why it stays |
| --- | --- |
| A volume that stalls freezes a slot for two minutes or more | An operator that stalls on purpose can go offline to do it. If that were free, a coalition would stall every volume but those in which it has all three copies. |
| A standby is replaced after 80 s, or sooner in an open volume | Until it returns it looks dead, and waiting leaves saved files with a copy fewer. |
| Lateness in a mass failure uses the disruption budget | The first three such outages in a day are free. Without a limit, a tenth of the operators could make all others seal for nothing, again and again. |

In each case the ledger sees the same records for an accident and for a death or an attack, so no rule can spare only the accident. An announced [maintenance](../../decisions/maintenance.md) has none of these costs.

Test: `short_outage_during_an_upload_freezes_no_slot` is expected to fail.
