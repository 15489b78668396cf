# `put` stored an exported file key in public

Found by a model tester of private files.

- **Symptom.** After `export-key --output outbox/order.key`, `put outbox` succeeded. The key has the salt of its file's trailer, so anybody could find and read that file.
- **Cause.** The scanner for secrets predates private files.
- **Fix.** Every interface refuses a file key in public content. A private file may have one, such as a mailbox with a key that was sent to a party. The manual's two test vectors are exempt.
- **Tests.** `file_key_is_refused_only_in_public_content`, `exported_key_is_accepted_only_in_a_private_file`.
- **Cost.** Two more substring searches over each public upload.
- **Limit.** As for an account's key, it misses one that is compressed or encoded.

The same model tester found `encrypt_prefixes` that protected nothing: `sealed\`, `sealed/ ` and `a/, b/` are now refused. A path that differs from a prefix
only in case or Unicode composition needs `put --allow-public`. A gateway still compares bytes, as S3 does.
