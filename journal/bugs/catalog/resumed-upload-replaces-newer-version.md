# A restarted gateway reverted a path

A model tester of the gateway killed one that had accepted an upload, and wrote a newer version through another. The resumed
write got the time of its new log position. The spool now has the time at which the write began, and a resumed write replaces
no later change. That time is the gateway's clock, or the median of the operators' `Date` headers if it is off by 3 s or more.
A record of an earlier release gets the time of the block in its stamp.

Tests: `resumed_upload_replaces_no_newer_version`, `resumed_write_replaces_only_what_preceded_it`.
Cost: 8 bytes in each entry.
