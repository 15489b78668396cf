# A survey that timed out forgot its orders

A model tester of the withholding fixes found it in the code. A unit test reproduced it.

- **Symptom.** An unsynced holder served files for which slow peers had already reported orders.
- **Cause.** The orders that it could not verify were returned only after a peer's last page, and the timeout dropped them.
- **Fix.** Each page's orders are recorded when it arrives.
- **Test.** `survey_that_times_out_keeps_the_orders_of_its_first_pages`.
- **Cost.** None.
