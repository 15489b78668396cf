# A founder's exit ended the quorum

Found by a model tester of consensus, in the code.

- **Symptom.** Two of three voters were left.
- **Cause.** The weight of an exiting founder lapsed although another one was dead.
- **Fix.** In protocol version 4, a live founder's lapse waits while the silent voters would have a third of the remaining weight. A death that nobody has reported yet does not delay it.
- **Test.** `exit_of_a_founder_waits_while_the_quorum_needs_its_weight`.
- **Cost.** An exit, and so its bond, can wait until the dead founder is replaced.
