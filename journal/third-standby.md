# A third standby

If 60 of 600 operators are destroyed at the peak, some file is lost with a calculated chance of 1.4%. Of that, 1.3 points come from the
volumes that only two standbys cover. A trial build used three.

| | two standbys | three |
| --- | --- | --- |
| Chance of a loss (calculated: the sixth copy is also destroyed 55 times in 595) | 1.4% | 0.2% |
| Bytes sealed, sent and stored for each byte until parity covers it | 5 | 6 |
| Receipt p99 of eight simulated operators under overload, one seed | 73 s | 70 s |
| Four simulated mass-failure tests | pass | pass |

It was not adopted. It breaks the bound of five stored bytes for each byte, and `standby_count` is fixed at genesis, so no running network would
gain without a migration. It does nothing for the loss of 120 operators, which defeats parity. The chance of a loss stays a known issue, without a test.
