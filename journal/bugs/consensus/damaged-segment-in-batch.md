# One damaged segment failed a whole request

Found by a model tester of storage and repair, in the code.

- **Symptom.** Two holders had different damaged files, and neither could supply any file of that MiB.
- **Cause.** Small files share a request, which fails as a whole.
- **Fix.** A refused request is repeated in eight parts.
- **Test.** `batch_arrives_although_each_holder_has_another_damaged_file_in_it`.
- **Cost.** Up to four further rounds of requests before an error.
