# One withheld file prevented its volume's interim copies

A model tester of withholding stalled a network, and then destroyed the last holder of a volume with one withheld file. Its public
files were lost, while other volumes had interim copies.

Holders gave withheld chunks only to operators that the ledger names, and a stalled ledger names nobody. A node that sees the
stall itself now also gives them to the first three candidates that its own probe reaches, for a volume that misses a holder.

Judging by open connections alone was rejected: a healthy node has none to most operators, so any peer would be the first.

Cost: in a stall, up to three more operators get a volume's withheld bytes.

Test: `volume_with_a_withheld_file_gets_interim_copies`.
