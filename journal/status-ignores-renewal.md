# A gateway's status ignored a renewal

Found by a model tester of the gateway.

- **Symptom.** After `renew`, the gateway that had uploaded the file still reported the old `expires_at`. Other gateways had the new one.
- **Cause.** It preferred any unexpired receipt in its memory to a search.
- **Fix.** It also searches, and takes a saved deal that expires later.
- **Limit.** If the search fails or takes over two time units, the status describes the remembered deal. The file is paid for at least until that `expires_at`.
- **Test.** `uploading_gateway_reports_the_term_of_a_renewal`.
- **Cost.** One search for each such request.
