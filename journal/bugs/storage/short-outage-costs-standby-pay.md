# Two minutes offline cost a standby its accrued pay

Found by a model's comparison of the documents: the operator's manual says that such an outage costs nothing.

- **Cause.** Any lapse or dismissal discarded the pay since the last payment, of up to one `audit_period_ms`. In an open volume, a delay of seconds sufficed.
- **Wrong guess.** Paying it seemed to reward a deleted copy, since a report does not tell that from an outage. But holders report after `grace_ms` of failures, so the checks before that had passed.
- **Fix.** In protocol version 4 the standby is paid up to `grace_ms` before a dismissal, and up to any lapse, its own report of a loss included. An expelled operator gets nothing.
- **Tests.** `standby_that_is_dismissed_for_an_outage_keeps_its_accrued_pay`, `standby_that_misses_an_upload_keeps_its_accrued_pay`.
- **Cost.** A standby that deletes its copy is paid until its checks fail, about a minute later.
