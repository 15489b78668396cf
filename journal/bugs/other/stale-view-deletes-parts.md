# A stale view deleted confirmed parts

A model tester of the gateway restarted one that reached only a cut-off node. Its cleanup took a bucket that it did not know for
deleted, and removed the parts of a multipart upload. It now needs a deletion that is newer than the upload.

Test: `parts_are_dropped_only_for_a_deletion_after_their_start`. Cost: with a fast clock, the parts of a deleted bucket can stay for seven days.
