# The owner of a withheld file could not read it from parity

Found by a model that read the code. If all holders and standbys of a withheld file were lost, its owner got `503` until the repair
had decoded it. No data was lost.

The request to recover a segment carried no signature, so nodes treated its sender as the public. A client that is refused now repeats it
with the owner's signature (`/rpc/v1/owner-recover-segment`), as it does for a holder's segment. That costs one more round trip for each segment.

Test: `owner_reads_a_withheld_file_from_parity`.
