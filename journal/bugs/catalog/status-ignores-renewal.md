# A gateway's status ignored a renewal

Found by a model tester of the gateway.

- **Symptom.** After `renew`, the gateway that had uploaded the file still reported the old `expires_at`. Other gateways had the new one.
- **Cause.** It preferred any unexpired receipt in its memory to a search.
- **Fix.** It also searches, and takes a saved deal that expires later.
- **Limit.** If the search fails or takes over two time units, the status describes the deal that it has, with `may_be_renewed: true`. `zinvault status` had the same fault while a renewal's holders were down.
- **Tests.** `uploading_gateway_reports_the_term_of_a_renewal`, `status_says_that_an_unreachable_renewal_may_be_missing`.
- **Cost.** One search for each such request.
