# Two networks of one process share a port

**Symptom.** `either_side_gets_a_data_connection_on_demand_and_it_closes_when_idle` failed once in CI: 39 MB of requests
were answered, and there was no data connection.

**Cause.** For port 0, `Network::start` bound a socket to learn a free port, closed it, started two runtimes, and had
libp2p listen there. libp2p sets `SO_REUSEPORT`. Linux draws such a port from about 7,000, and a second start that drew
the same one in between also succeeded. The kernel then gave each connection to either listener. The test's data
connection reached another test's node, which did not know its token, and the frames fell back to the control connection.

`ss` showed a port with two listeners in 4 of 55 starts of the test binary with 32 threads on a loaded machine. In a
network namespace with 1,000 ephemeral ports, the CI's assertion failed within 15 starts, and so did others. A node with
a configured port was not affected.

**Fix.** `reserve_port` keeps the port bound, without listening, until libp2p listens. Each test also has its own network
id, since all use the same keys and a node may redial a port that another test has since been given.
