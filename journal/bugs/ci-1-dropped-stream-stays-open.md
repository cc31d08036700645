# CI-1: the TCP timer test saw an idle sandbox without its data

**Found by** CI, in `idle::no_tcp_timer_holds_data_while_every_thread_sleeps`. An independent tester (a model) found the cause.

**How it showed.** In 3 of 24 runs of the `sandbox` test binary, and never alone, the first round on the second or third
address had 0 of 16,000 bytes.

**Cause.** The test was wrong. Its server handles one connection at a time, and the test ended a connection only by dropping
it. A child that another test has just forked holds the descriptor until its `exec`. The server then still waits on the old
connection, and is truly idle.

**Fix.** The test calls `shutdown`, which ends the connection whoever else holds it. Its assertion is unchanged. In the
tester's loop, that took 272 false idles in 103,344 to 0 in 104,912.

**Elsewhere.** A search for dropped streams and connections in the other process tests found no such assertion. The worker forks too, but
there the effect is only that a peer sees a close a few milliseconds later.
