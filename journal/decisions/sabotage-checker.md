# Volumes that only saboteurs held took over 15 minutes

A review of the simulator found that `mass-failure-sabotage` did not count the volumes whose surviving holders are all saboteurs.
It now times every such volume that honest operators can copy or decode, as `refused_repair_s`. They missed the 15 minutes.

Decoding one volume reads 17 GiB over one link, an honest operator got up to three, and it began only after its other repairs.

| attempt, simulated on 20 operators | result |
| --- | --- |
| Decode one volume beside the other repairs, even with a quarter more bandwidth | Both seeds miss. Links idle early, and the last such volume is assigned after ten minutes. |
| Report refusals, so that the ledger assigns these volumes first | Rejected on paper: saboteurs can file false reports, and answer probes. |
| Decode beside the other repairs, and share the stripes with the group's holders | 3 of 20 seeds miss, two of them because the ordinary repairs now end after 903 and 912 s. |
| Also yield to a replacement that is ahead and advancing, even past its deadline | Of those three, the two still miss. |
| Also audit a late repair at once, without waiting 30 s for a saboteur's attestation | None of 30 seeds misses: at most 857 s, and 850 s for the refused volumes. With the transfer of decoded stripes charged too, 862 s and 865 s. |

The simulator's rate for one link is unchanged. It no longer charges a decoder for the inputs on its own disk, which a node does not fetch. It does
not charge the uplinks that serve decoders.

Cost: a new peer protocol, more buffers during a decoding, and more scan audits at the end of a mass failure.

Tests: `mass_failure_is_repaired_in_time_although_a_quarter_sabotages` in `zinvault-sim`, `peers_share_the_decoding_and_cannot_corrupt_or_fail_it` in
`zinvault-node`, and the cluster test `shard_holders_decode_stripes_for_a_repair_that_no_holder_serves`.

The yielding let [false progress](../bugs/storage/false-progress-defers-decoding.md) defer a decoding.
