# Grinding wins a third of the blocks with a fifth of the weight

The simulator found this. As first witness, a coalition waits for its own ticket, and tries variants of its block until the challenge gives it the next one too.
Three remedies were simulated, the last two on ten nodes with four seeds of about 270 blocks, where the unchanged protocol gives 34.7%.

| attempt | share of the blocks |
| --- | --- |
| [Another tie-break](simulator.md#grinding) | unchanged |
| Half the witness timeout | 33.2%, and a third more reorgs |
| A challenge that does not depend on the block, modelled as one variant for the attacker | 27.1% |

None reaches 20%, because a witness can always prefer its own candidate or stay silent. The last was not built: it needs a second proof in each header, and lets
a witness compute challenges in advance. Blocks give no weight, so receipts are unaffected.

`grinding_fifth_of_the_weight_wins_under_a_quarter_of_the_blocks` is expected to fail.

No rule reaches 20% while tickets decide the producer. The owner of the best ticket may be offline, so a witness must be free to sign a worse one, and nobody can prove that it
had received the better one. A coalition thus wins more than its share of the heights that it witnesses, and its share of the others. Fixing the producer in advance
removes the choice, and the lottery with it.

Version 5 has that challenge, and bounds the tickets among which a witness can choose. See [blocks as fast as they travel](self-clocked-blocks.md#the-adversary).
