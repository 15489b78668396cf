# Concurrent S3 copies spent the credits for their commit

Found by a model tester of the gateway.

- **Symptom.** Ten copies each passed the check of the balance and paid for a renewal. Most paths kept the old term, and some requests had no answer after 90 s.
- **Cause.** Each check ignored the other renewals. Why a request then waited instead of failing was not diagnosed.
- **Fix.** A gateway reserves each renewal's price until its commit. Another writer can still spend those credits.
- **Test.** `concurrent_copies_share_a_renewal_and_pay_for_none_that_they_cannot_list`.
- **Cost.** An account's renewing copies check the balance one at a time. With a low balance they also renew one at a time.
