# The owner of a withheld file cannot read it from parity

Open. Found by a model that read the code. If all holders and standbys of a withheld file are lost, its owner gets `503` until the repair
has decoded it. No data is lost.

The request to recover a segment carries no signature, so nodes treat its sender as the public. It needs a signed form, like the request for a
segment. That was drafted, but not built or tested.

Test, expected to fail: `owner_reads_a_withheld_file_from_parity`.
