# `put` overwrote the receipt of an expired filing

A model tester of the command-line client stored a file again after its expiry. The only proof of the first filing was replaced.

Receipts were named by sequence alone, and sequences start again at 0 once the network has dropped a file. A receipt whose
name is taken by one with another `recorded_at` now gets its time in its name. That costs one file read for each saved
receipt, and a repeated `put` of such a file looks its deal up on the network.

Test: `later_deal_with_the_same_sequence_gets_another_path`.
