# A killed `put` with a fast clock won

Found by a model tester of the command-line client.

- **Symptom.** Its resumed commit replaced a later version.
- **Cause.** The writer's clock was compared with block times.
- **Fix.** Guard records decide instead, also just before the commit is submitted. An entry that is saved between that check and the block of the commit can still lose; closing that needs a rule in readers or the ledger.
- **Test.** `killed_put_with_a_fast_clock_replaces_only_what_it_has_seen`.
- **Cost.** Adopted names wait for a later command while the catalog is incomplete.
