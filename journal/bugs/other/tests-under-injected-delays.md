# Tests that failed only under injected delays

Plain repetition, also on one core, showed none of these in about 20 runs of each test binary. A preloaded library then
made each thread sleep at random around its system calls, for up to 40 ms, 300 ms or 1 s and at most half of its time.

| Test | Failed runs | Cause | Fix |
|---|---|---|---|
| `uploads_end_with_one_charge_whatever_all_subscribed_nodes_do` | 1 of 6 at 40 ms | Product: after a fetched receipt, the client's tip could fall below that receipt's blocks. | `record_burial` also for fetched receipts |
| `upload_of_another_account_does_not_change_a_receipt` | about 1 in 8 at 300 ms | A search had two time units of 50 ms. | Production's time unit |
| `bad_requests_get_their_own_errors_and_cost_nothing` | 3 of 77 at 300 ms | A refused body's file is deleted after the response. | Wait for the deletion |
| `first_head_or_revalidation_fetches_only_a_verified_size` | 1 of 77 at 300 ms | The mock counted a segment that it refused. | Count only sent bytes |
| Two tests of pack placement | 5 of 24 at 300 ms | The periodic measurement of a disk can miss a concurrent write, until the next one. | Stop the monitors in those tests |
| `one_honest_node_of_three_delivers_every_receipt` | 19 of about 1,400 at 1 s | A late subscription gets no earlier receipt, and the test disables the holders. | Subscriptions pace the mock's blocks |

**Still timed.** `message_takes_one_link_delay_and_first_request_two_beside_a_bulk_transfer` fails if a thread stalls for
750 ms at the wrong moment: in 4 of 16 runs at 1 s, and in none of 52 at 300 ms.
