# Three holders of an earlier release hid a damaged chunk

Left by the [fix for one such node](old-node-hides-damaged-deal.md), and noted by the model that wrote it.

- **Symptom.** A repeated upload of a damaged file stored nothing if another deal had the same bytes, and no holder was upgraded.
- **Cause.** Those holders may answer a read from the other deal. The audit that should have noticed asked for 32 random chunks.
- **Fix.** That audit covers every chunk. A chunk proof names its volume and its copy, so the other deal cannot supply it. Each request of 32 chunks must pass on some copy.
- **Test.** `holders_of_an_earlier_release_do_not_hide_one_damaged_chunk`. On four real nodes of version 3, `put` had accepted a file of 20 MiB with 16 damaged bytes, and now does not. An intact one took 6 s and was not paid again.
- **Cost.** In that case only, the client also requests the proofs of the whole file from all three holders.
