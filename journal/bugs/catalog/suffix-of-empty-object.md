# A suffix range of an empty S3 object got 206

A lead of a model tester.

- **Symptom.** `Range: bytes=-5` got `Content-Range: bytes 0-0/0` and no byte.
- **Cause.** `s3s` accepts the range, and its result is empty.
- **Fix.** The answer is 200 with the whole object.
- **Test.** `check_suffix_of_an_empty_object_is_the_whole_object`.
