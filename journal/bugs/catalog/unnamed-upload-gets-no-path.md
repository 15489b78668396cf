# An unnamed upload of stored bytes got no path

Found by a model's reading of the code.

- **Symptom.** Bytes that had no path stayed out of the catalog.
- **Cause.** The gateway answered with the existing receipt alone.
- **Fix.** It writes a path for bytes that have none.
- **Test.** `check_unnamed_upload_of_bytes_without_a_path_gets_one`.
- **Cost.** That path's entry.
