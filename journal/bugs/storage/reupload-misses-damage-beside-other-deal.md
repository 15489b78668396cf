# A repeated upload missed damage beside another deal

Found by a model tester of the client and gateway fixes.

- **Symptom.** With one bad bit in a deal's last copy, its file's upload stored nothing. The file was unreadable once another account withheld its own deal.
- **Cause.** Segments came from either deal, and the audit of the deal's own copy is a sample.
- **Fix.** The read-back names the deal's volume and first chunk (`/rpc/v1/deal-segment`), also for a recovery from parity. A volume alone
  would not do, since both deals may share one. A node of an earlier release lacks the route, and gets the old request and the sample.
- **Test.** `copy_of_another_account_does_not_hide_a_damaged_segment`.
- **Cost.** Two routes, and one more round trip for each segment from a node of an earlier release.

## The test with small files

`copy_of_another_account_does_not_count_for_a_lost_deal` had timed out with small files, and was changed to files that fill a volume.
It stored files from two accounts until their holders differed. An account keeps to one of four active volumes, so in a quarter of
the runs both shared one, and all 60 uploads were in vain. Each attempt now takes another account, and the small files have their own test again.
