# Two minutes offline can cost a standby its accrued pay

Found by a model's comparison of the documents: the operator's manual says that such an outage costs nothing.

Holders report a standby that has failed their checks for 80 s, and a dismissed standby loses its pay since the last payment, of
up to one `audit_period_ms`. This is open. Paying it was considered, but a report does not tell an outage from a deleted copy, so
a standby without a copy would be paid. A longer grace would leave files without a standby for longer.

Test: `standby_that_is_dismissed_for_an_outage_keeps_its_accrued_pay`.
