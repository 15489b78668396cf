# A client believed the old state of one node that was cut off

A model tester of the gateway restarted one while only a cut-off node answered. It served replaced objects, answered 404 for
confirmed keys, and removed the multipart parts of a bucket that it took for deleted.

The first update of the checkpoint accepted a single answer, and any state at that height counted as current. A read of an
account now needs the final heights of as many operators as "no such file" does, at most a time unit old. That costs two to
five small requests in each time unit, and names and balances cannot be read with fewer operators. Reads by file id still
need only one holder. In a large network, five operators that are cut off together with the client still pass.

Test: `account_is_not_read_from_a_lone_operator`.
