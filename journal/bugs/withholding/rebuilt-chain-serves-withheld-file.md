# A holder that rebuilt its chain served a withheld file

Found by a model tester of the operator's tools.

- **Symptom.** After the founders had left, a holder that started again from the genesis state served the file until it had caught up, beside two synced peers.
- **Cause.** It asked only the operators of its own tip for orders, and took their silence for an outage.
- **Fix.** An unsynced node also asks up to eight connected peers that its tip does not list. It waits up to 3 s after its start for a first peer,
  and repeats an inconclusive survey once it has more peers.
- **Test.** `unsynced_holder_learns_orders_from_new_peers_that_its_tip_does_not_list`.
- **Cost.** A lone holder serves up to 3 s later after its start. A peer no longer needs to be an operator to [invent an order](../storage/unsynced-holder-refuses-reads.md).
