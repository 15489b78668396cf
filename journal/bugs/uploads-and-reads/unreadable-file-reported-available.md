# A lost file was reported as available

Found by a model tester of storage and repair.

- **Symptom.** Its status said `available`, while reads got `503`.
- **Cause.** The status counted any answer of an assigned operator.
- **Fix.** It needs one verified segment.
- **Test.** `file_whose_holders_answer_without_a_copy_is_unreachable`.
- **Cost.** A status downloads a segment.
