# The 429 for too many connections was plaintext on a TLS port

A lead of a model tester.

- **Symptom.** A TLS client saw a protocol error instead of the status and `Retry-After`.
- **Cause.** The refusal was written to the socket without the handshake.
- **Fix.** It follows the handshake.
- **Test.** `refusal_follows_the_handshake`.
- **Cost.** Up to 16 handshakes at a time for refused connections, for at most 2 s each.
