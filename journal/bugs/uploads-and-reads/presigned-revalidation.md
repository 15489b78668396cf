# A presigned URL answered 304 for a withheld file

A model tester of withholding revalidated a cached object after its order. The `304` told the cache to keep serving it, and
`HEAD` gave `200`.

The only access check came with the body, after the conditions. Every answer to a presigned read now has one.

Test: `check_withheld_object_is_served_to_its_account_only` in the S3 checks.
