# Standbys counted before their first check

A review of the ledger's rules found it. A standby's seal record counted at once, so two dishonest standbys could give a file a receipt
with only its three holders.

In protocol version 4, standbys announce their records, and the holders check and attest them like each other's. A deal is saved only
once two holders have attested one standby's copy. The ledger keeps the unattested records in the form of a replica, so the holders' code is shared.

That first fix left the second standby, and those of closed volumes. A false record there showed as protection
in the file's status, and removed the old standby that still had the bytes. Now every record is attested, and those rules read the attested length.

A trial also made receipts wait for every attestation. That only delays them: an honest standby has the bytes at its record, and a dishonest one can
just as well let the timeout pass.

A standby that lacks only attestations does not lapse, or two holders could redraw standbys until they get their own. It stays uncounted until it is
attested or dismissed. Complete copies of closed volumes from version 3 keep counting, since they have had spot checks.

Tests: `second_standby_does_not_count_before_its_check`, `new_standbys_of_a_closed_volume_protect_and_replace_nothing_before_their_checks` and
`file_is_not_saved_on_the_word_of_its_standbys` in `zinvault-ledger`, which show the fault in version 3, and
`holders_check_and_attest_the_record_of_a_standby` in `zinvault-holder`. Two test fixtures with stand-in standbys now also attest them.

Cost: each holder checks four copies of an upload instead of two, and a receipt waits for the check that follows the first standby's sealing.
The effect on the latency of 1,000 nodes was not measured.
