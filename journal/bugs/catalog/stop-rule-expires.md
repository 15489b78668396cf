# A `renew --stop` rule expired

Found by a model tester of the command-line client.

- **Symptom.** After a term, files below a stopped path were renewed and charged.
- **Cause.** Only a renewal with new deals copied the rules.
- **Fix.** The catalog file with a rule is renewed while a file outlives it.
- **Test.** The model test, `paths_versions_and_deals_match_a_model_over_several_terms`.
- **Cost.** That file's renewal.
