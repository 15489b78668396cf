# An online founder lost its weight

Found by the simulator.

- **Symptom.** In a network of four, a founder that had been replaced never voted again, and one more failure stopped finality.
- **Cause.** A lapse was permanent, and a founder without a copy counted as failing because no audit could notice its death.
- **Fix.** In protocol version 4, a replaced founder that is online gets its starting weight back, within the step bound. Without a copy it owes a heartbeat in each epoch. Only a suspended founder counts as failing.
- **Test.** `replaced_founder_has_its_weight_while_it_is_online`.
- **Cost.** One record an epoch from each founder without a copy, whose death is noticed up to an epoch later.
- **Open.** A model tester stopped four operators in turn, and one upload got no receipt. On real nodes, a returned founder had no weight for 30 to 40 time units, and until then one more failure leaves two of three voters. Letting a dead founder keep a small weight may close that window, and was not tried. `four_founders_keep_a_quorum_if_one_fails_just_after_another_has_returned` is expected to fail.
