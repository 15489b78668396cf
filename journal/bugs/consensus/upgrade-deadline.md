# The simulator expected two activations in the time of one

A sweep of `upgrade` reported that version 3 had not activated, with seeds 810300 and 810490. A wrong guess was that a fast clock had signed a distant end of the notice.

Both networks were still on version 1 when the faults ended. Its epochs count blocks, and idle blocks take 30 s, so the logs show the next handover about 690 s
and 590 s into the check's 900 s. Version 2 started there. Version 3 needed a further notice, epoch and handover, which no node can shorten.

The check was wrong: it had one deadline for any number of versions. Each version now has that deadline, and must also start within two handovers of the end of
its notice. The test is `idle_network_of_version_1_activates_each_version_in_time`. The product did not change.
