# Three holders of an earlier release hid a damaged chunk

Left by the [fix for one such node](old-node-hides-damaged-deal.md), and noted by the model that wrote it.

- **Symptom.** A repeated upload of a damaged file stored nothing if another deal had the same bytes, and no holder was upgraded.
- **Cause.** Those holders may answer a read from the other deal. The audit that should have noticed asked for 32 random chunks.
- **Attempt.** The audit covered every chunk. That found the damage, but its timeouts on a slow link made accounts [pay again for intact files](slow-link-audit-pays-again.md), so it was reverted.
- **Open.** `holders_of_an_earlier_release_do_not_hide_one_damaged_chunk` is an expected failure. Upgrading one holder of the deal ends the fault.
