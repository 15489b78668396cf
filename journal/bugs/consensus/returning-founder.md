# An online founder lost its weight

Found by the simulator.

- **Symptom.** In a network of four, a founder that had been replaced never voted again, and one more failure stopped finality.
- **Cause.** A lapse was permanent, and a founder without a copy counted as failing because no audit could notice its death.
- **Fix.** In protocol version 4, a replaced founder that is online gets its starting weight back, within the step bound. Without a copy it owes a heartbeat in each epoch. Only a suspended founder counts as failing.
- **Test.** `replaced_founder_has_its_weight_while_it_is_online`.
- **Cost.** One record an epoch from each founder without a copy, whose death is noticed up to an epoch later.
- **The remaining window.** A model tester stopped four operators in turn, and one upload got no receipt. On real nodes, a returned founder had no weight for 30 to 40 time units, and until then one more failure leaves two of three voters.
- **Its fix.** Three voters do not survive the loss of their largest in any case, so the fourth's lapse bought little. One failing founder now keeps its weight for the usual day if only its return would let the others survive that loss. A small residual weight would not do, since the others' weights differ, and a faster return would still need a handover. After a day of absence the network is one of three, which the founder joins like a new operator.
- **Its test.** `four_founders_keep_a_quorum_if_one_fails_just_after_another_has_returned`.
- **Its cost.** For that day, a second failure always pauses finality. Before, the two others kept it if they were the heavier ones, although they could save no file.
- **Still open.** After that day the window remains. `founder_has_weight_just_after_returning_from_a_day_of_absence` is expected to fail.
- **A mistake.** The rule first applied to every protocol version, which the replay of the released chains caught.
- **On real nodes.** One of four was killed for 130 time units, and another six units after its restart. The next receipt took 3.9 units. The release of version 3 gave none in 76.
