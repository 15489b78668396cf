# Standbys count before their first check

A review of the ledger's rules found it. A standby's seal record counted at once, so two dishonest standbys could give a file a receipt
with only its three holders.

In protocol version 4, standbys announce their records, and the holders check and attest them like each other's. A deal is saved only
once two holders have attested one standby's copy. The ledger keeps the unattested records in the form of a replica, so the holders' code is shared.

Waiting for both attestations was rejected on paper: a receipt already may rest on one standby, and each late check would make a standby lapse.
A standby that joins a closed volume still counts until its spot checks fail.

Tests: `file_is_not_saved_on_the_word_of_its_standbys` in `zinvault-ledger`, which shows the fault in version 3, and
`holders_check_and_attest_the_record_of_a_standby` in `zinvault-holder`. Two test fixtures with stand-in standbys now also attest them.

Cost: each holder checks four copies of an upload instead of two, and a receipt waits for the check that follows the first standby's sealing.
The effect on the latency of 1,000 nodes was not measured.
