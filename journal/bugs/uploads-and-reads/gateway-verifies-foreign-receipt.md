# A gateway called another chain's receipt valid

A model tester of the ledger signed a private chain with the founders' retired keys. `/v1/receipts/verify` trusted the
founders alone. It now also has the receipt's block proven from its checkpoint, as `verify --config` does.

Test: `receipt_of_another_chain_with_the_same_founders_is_invalid`.
Cost: one request to an operator, and 503 during an outage.
