# A withheld file got 503 instead of 451 on a busy machine

- **Symptom.** `account_withholds_its_own_deals_and_the_treasury_all` failed once, at a load average of 500: an anonymous read got `503`. The response's text was not kept.
  Six copies of the test on one core did not repeat it.
- **Cause.** A read waited one time unit for the proof of its orders, which is 1 s in the dev profile. That bound exists so that a lone holder can serve a public file. It also
  applied to a file that was known to be withheld, where its only effect is to turn `451` into `503`. Pausing all nodes for 1.5 or 3 s during a read gave `503` in 4 of 4 tries, and
  pausing them for 0.5 s did not. That this was the failed run's cause is inferred: an incomplete search for the file's deals also gives `503`.
- **Fix.** A read that the last known orders would refuse waits 10 s, as it always did in the production profile. The same pauses then gave `451` in 4 of 4 tries.
  The test now prints the response.
- **What remains.** A gateway that has never seen the order still believes an isolated holder after one time unit without a proof.
