# Overlapping administrative commands gave false results

Model testers of the operator's tools found three cases.

| command | result | cause | fix |
| --- | --- | --- | --- |
| `parameters withdraw` | exit 0 without effect | Any use of its nonce counted as success. | Every action must show in the final state. |
| two `operator update` | each reverted the other's field | The retry sent the profile that it had read first. | Each attempt reads the profile after its nonce. |
| a second `deposit submit` | "is refused" for a pending deposit | Nodes refuse a sequence number that a block at the tip has used. | It waits until the tip is final. |

An update and a refused deposit each take about one more block.

Test: `commands_that_overlap_a_pause_of_finality_all_take_effect`.
