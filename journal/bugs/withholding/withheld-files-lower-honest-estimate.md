# Withheld files lowered an honest holder's long-term estimate

Found by a model tester of the audit fixes.

- **Symptom.** With an eighth of the chunks withheld, honest holders' estimates were 4% to 5% low. Pay falls below 97%.
- **Cause.** Each range's estimate is capped by one from its public part. The minimum of two noisy values is biased, which the short-term limit of 87% tolerates.
- **Fix.** The long-term estimate takes the uncapped value.
- **Test.** `unbiased_estimate_of_an_intact_copy_with_a_withheld_part_has_a_mean_of_one`.
- **Cost.** Only the short-term limit applies to a holder whose custodians confirm false answers.
