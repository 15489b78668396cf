# `audit` checks dead holders instead of salvaged copies

A model tester noticed that a salvaged file's status listed copies which `audit` never checked. It asked only the three holders, and reported
the dead ones. It now asks a listed salvaged copy in place of each holder that does not count.

Test: `client_audits_salvaged_copies_in_place_of_failed_holders` in `zinvault-ledger` covers the selection. Cost: none.
