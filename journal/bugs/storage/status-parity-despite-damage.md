# The status reported parity for a file that could not be decoded

Found by a model tester, with three volumes of a group damaged at one offset.

- **Symptom.** The status had `availability: unreachable` and `protection: parity`. Seven real nodes repeat it, with damage to all copies of a member and of both shards.
- **Cause.** `protection` came from the ledger alone, which ends a group's protection only after its holders have failed audits.
- **Fix.** The status already reads the file's last segments and the first gap of a salvaged copy, from parity if necessary. If that fails, it reports `none` for `parity`.
- **Test.** `status_reports_no_parity_for_a_file_that_it_cannot_decode`, a cluster test.
- **Cost.** A client that reaches too few of the group's operators also sees `none`.

## Still open

Damage outside those segments stays unknown until an audit or a repair reads it. To rule it out, each status would have to read the whole group, up to 18 GiB.
`status_reports_no_parity_for_undecodable_bytes_outside_its_probe` is expected to fail.

An attempt let the status read every segment of the file, and that test's status was then right. It was undone. The status route needs no token, so
one short request for a file of 1 GiB would cost its holders 1 GiB instead of 4 MiB. And it still would not prove the parity: while a copy is readable, no shard is read.
