# An agent that could not reach shard 0's leader dropped the captures of every shard (LOGBUG-21)

**Found by** an independent tester (a model).

**Symptom.** With one link cut for over four minutes, all 200 requests were dropped as `clock_unsynced`, although the other shard was reachable.

**Cause.** An agent measured only against a reference, and no fallback takes over while the log nodes reach shard 0's leader.

**Fix.** It then measures against any log node that has measured a reference within 2 s, and adds that node's error.

**Rejected.** Any node that has a clock: during an outage, a stale one would keep the agent from offering its own estimate to rebooted nodes.

**Test.** `a_host_that_reaches_no_reference_measures_against_a_node_that_does`.
