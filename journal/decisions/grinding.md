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

## The contents of a block

With that challenge, a producer that colludes with its witness knows the next one before it chooses its block's contents. Anything in them that changes a ticket, or the count that scales its score, is a second draw.
A seal record did: in a ledger test it raised one holder's wins from 58 to 105 of 400.

| choice in the block | effect on the child's lottery | now |
| --- | --- | --- |
| A holder's early seal record, or a report that releases the parent's deals | Removed upload tickets, which rescaled the others | Voids them, but they still count |
| A loss report, a first saved file, or a timestamp that ends a refresh job | Another window | The new job starts one block later |
| Its own deals; its timestamp as the length of the windows | New tickets | Delayed by a block, as before |
| A withholding order, or its end | Voids tickets of the account's own files, which still count | Unchanged. The account can withhold those files at any time, so the challenge tells it nothing useful |
| Delay reports | Scale every delay alike | No score changes |
| Records in the block that fixes the next weights | Move the boundaries of the witness schedule slightly | Unchanged, since a draw scales a fraction |
| The block that gives a voter without a job its first founding copy, or changes a parameter | One more draw, once | Unchanged |

Voiding the ticket and lowering the count, or leaving an operator without a ticket for one block, would have been simpler. The first is the fault itself, and the second stops a network whose few jobs end together.
So the state carries the parent's appends and the chosen jobs. A ticket may thus come from a volume that the tip has just removed.

The simulator's grinder now also tries each member's early record and a late timestamp. With a fifth of the weight on 30 nodes, `--max-delay-ms 200 --uploads-per-minute 300 --set upload_ticket_limit=4`:

| | seeds; blocks | share, with its standard error over seeds |
| --- | --- | --- |
| before, independent links | 16; 16,760 | 29.6% ± 0.3 |
| after | 32; 32,091 | **29.7% ± 0.3** |
| after, on the sphere | 24; 24,116 | 30.1% ± 0.4 |
| the same with the [shorter window](sphere-finality.md) | 16; 16,716 | **30.8% ± 0.5** |

So the guess that this choice lifts a grinder above 33.2% was wrong at that load: it needs a member with new deals in the block before its own. The ledger's tests, not these figures, show that it is gone.
