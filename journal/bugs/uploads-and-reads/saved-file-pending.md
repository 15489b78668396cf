# A saved file was reported as pending

A model tester that recorded histories saw a status go from `saved` back to `pending`, 3 times in 5,663.

The first holder to answer could lag behind the block of the `Saved` outcome, and the client's own tip falls when a poller
changes its node. A pending deal also won over a saved one in a volume that gave no answer. Before it says `pending`, the
client now reads the position from a quorum of nodes and asks the holders again for that height. An unreachable volume
gives an error. That costs two more round trips for each pending answer.

Test: `lagging_holders_do_not_make_a_saved_file_pending`.
