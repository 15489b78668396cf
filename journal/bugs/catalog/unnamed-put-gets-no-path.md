# `put --no-manifest` of an earlier version listed nothing

Found by a model tester of the client.

- **Symptom.** It exited 0 for bytes whose only path had been replaced, but `ls` and `restore` lacked them.
- **Cause.** A listed deal counted as a listed file. The [same fix in the gateway](unnamed-upload-gets-no-path.md) had its own copy of that check.
- **Fix.** Both use one check, which also needs a current path with those bytes.
- **Test.** `unnamed_put_gets_a_path_only_if_its_bytes_have_none`.
- **Cost.** That path's entry.
