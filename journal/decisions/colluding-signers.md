# Six colluding signers can record wrong parity

Open. Found by a review of the ledger's rules. The ledger records shards once six signers state the same hashes, and the members' standbys then end.
If all six lie, the group cannot decode. The files keep their three copies, and no read returns a wrong byte. A quarter of the capacity draws all six
seats in one group of 4,100 (calculated).

| attempt, each on paper | why it fails |
| --- | --- |
| The members' holders check sampled rows, with a fraud proof | One wrong chunk in a million loses a file, and 1,000 samples find it once in 1,000 groups. |
| More signers | Each reads 16 GiB and divides the odds by four. Only a third of all operators is certain to include an honest one, which is 3 TiB of traffic for each group. |
| A succinct proof of the encoding | It would have to cover the BLAKE3 hashes of 18 GiB for each group. |

None removes the harm. The signers hold all six copies of the shards, so they can record right ones and refuse them when a member needs decoding.
The same holds for any six operators that the ledger draws as holders.

Test, expected to fail: `wrong_shards_protect_nothing_even_if_all_signers_agree` in `zinvault-ledger`.

## What the coalition gains

Calculated for a quarter of the capacity and 2,500 groups. The coalition destroys a file only where it also has all three holders of a member.

| way | groups with a lost file |
| --- | --- |
| It has all copies of three of a group's 18 volumes, and the shards are right. | 6.5 |
| It has the six signers, after forcing redraws, and all copies of one member. | 0.8 |

A perfect check of the encoding changes neither row, since in the second the signers can record right shards and delete them with the member.
Holders that are drawn apart from the signers add a second set of six that can do the same.

## Attempt: checkers

Written in the ledger and in the holder's shard signer, without an encoding in the state. Once the six signers agreed, the ledger drew further voters to compute the shards,
replaced those that were silent or disagreed, and recorded the group only when over a third of the weight had signed the same hashes.

| check | result |
| --- | --- |
| Six liars among 24 operators | They record nothing. Without the rule they succeed. |
| Six liars among 12 operators, as in the test above | They succeed, with half of the weight. |
| The signers record right shards and then serve none, with 12 and with 24 operators | The members count as protected, and none can be decoded. |
| The ledger's other tests in `parity.rs`, and the simulator's `mass_failure_is_repaired_in_time` and `regrouped_volumes_have_true_receipts` | They pass. |

In the ledger's model network, with 300 s for an encoding and no limit on the links, this protected 600 of 640 full volumes:

| operators | without the rule | with it |
| --- | --- | --- |
| 60 | 1,360 s, 240 encodings | 4,460 s, 820 encodings |
| 180 | 740 s, 240 encodings | 4,780 s, 2,583 encodings, some for groups that started again |

It was not kept. The same six operators still cause the same loss and the same false status, whatever checks the encoding. And since each group occupies a third of the network,
parity covered about 8 volumes a minute at either size, each with 3 times to 11 times the traffic. With 600 operators, the peak load would take 250 Mbit/s of every
operator's link (calculated), and a third of all operators would receive each withheld file.
