# A gateway returned its own renewal's receipt

Found by reading the gateway's search for the earliest receipt.

- **Symptom.** In an outage, the answer had the renewal's date instead of the first one. With `latest=true`, it could be an outdated receipt.
- **Cause.** The gateway used its own upload's receipt whenever the search failed or took two time units.
- **Fix.** Both requests now wait for the search, and get `503` if it fails. A request that selects no account still falls back to the gateway's
  receipt for an account's first deal, because that is how a client polls for its upload.
- **Test.** `known_receipt_does_not_replace_an_unreachable_earlier_or_later_one`.
- **Cost.** Those receipts are unavailable in an outage.
