# A reinstatement invalidated an honest holder's answer

Suspected in a model's review of the [fix for expired deals](../uploads-and-reads/expired-deal-keeps-file-public.md), and reproduced with a ledger test, not on a running network.

- **Symptom.** A holder answered a demand without the chunks of an expired deal whose file another account withheld. That account reinstated the file, and the ledger
  refused the answer with `WrongSamples`. The holder had to build it again within the same deadline.
- **Cause.** An obligation's exemption must never shrink. But the record of an expired deal names no author, so `is_exempt` asked only whether anybody withholds the file now.
- **Same mistake.** A node served such a deal, and its positions in shards, as soon as the reinstatement was in its tip. A reorg could still remove that block.
- **Fix** (version 4). When an account ends the last withholding of a file, the state copies its two orders to the scope that expired deals name. Nodes also consult their last
  final state, which covers version 3 once the order is final.
- **Tests.** `reinstatement_keeps_an_answer_without_an_expired_deal_valid` and `expired_deal_stays_withheld_until_the_reinstatement_is_final`. Both failed without the fix.
- **Cost.** Two more orders in the state for each reinstated file. The layout is unchanged.
