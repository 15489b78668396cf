# Sending a lost file again stored nothing

Model testers of storage and of the gateway destroyed every copy of a file and sent it again. They got `201` with the old
receipt, while reads got `503`.

Any node can prove a recent deal from its blocks, and the gateway remembered the receipt.
Neither shows that bytes exist. A deal that the upload did not send itself is now reused only
after the whole file has been read back and verified. After 15 minutes without that, the file gets a new deal.

The first fix read only the last segment, and would have discarded the upload of a file that is damaged elsewhere.

Cost: a repeated upload downloads the file, through a gateway up to twice.

Tests: `deal_is_reused_only_if_its_bytes_are_readable`, `bytes_of_a_damaged_file_are_stored_again`.
