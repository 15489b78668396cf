# The receipt of a saved file got 410

A model tester of the gateway let an upload fail at one gateway and sent it through another. The first answered from its
failure marker. It now asks the network first, and reports the failure only after a "not found".

Test: `failed_upload_that_another_gateway_has_saved_has_a_receipt`.
Cost: 503 instead of 410 during an outage.
