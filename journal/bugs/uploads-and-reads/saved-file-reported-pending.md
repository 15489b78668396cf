# A saved file's status went back to pending

A model tester of the gateway repeated an upload of a saved file while the nodes were down. The status took every failed look-up
for "no deal". Only "not found" now counts, and any other error is reported. The existing test expected `pending` during an
outage, which a gateway cannot know. It now expects 503 there, and `pending` from operators that answer.

Test: `pending_uploads_survive_a_restart_and_overload_is_refused`. Cost: no status during an outage; the receipt's route still has the progress.
