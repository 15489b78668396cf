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
Holders that are drawn apart from the signers add a second set of six that can do the same. So no check was built.
