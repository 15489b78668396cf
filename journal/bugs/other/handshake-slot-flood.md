# Peers could fill the handshake slots

Found by a review of the transport.

- **Symptom.** Some dozens of addresses held them all.
- **Cause.** Slots were shared by source address.
- **Fix.** A second pool serves only addresses that the ledger gives an operator or that one has used.
- **Test.** `silent_connections_of_many_addresses_leave_handshakes_for_operators`.
- **Cost.** Twice as many pending handshakes.
