# A leaked database connection passed the gate (MUTANT-11)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** A candidate that opens a pool in each request fails after 98 requests on production's database. In the shadow, 150 of 150 matched.
- **Cause:** The state server allows 3,000 connections, and nothing counted a side's open ones.
- **Fix:** Each execution measures how the sides' open connections grow. After a net surplus of three on a route, its request is repeated on a spare pair until the surplus stops growing or reaches 100.
- **Rejected:** A limit on the serving pair's count. It misses a run with fewer than 100 such requests, and blames a large pool. A new cost metric would change the summary's format, so the leak is an `unowned_write`, as an open transaction is.
- **Remains:** A private database reports no connections. The spare pair lacks the session's memory. A leak on a random path ends its test after three executions without one.
- **Cost:** A read of shared memory before and after each execution. A leaking route takes about 100 executions, once. A pool that grows takes one for each new connection, and three more.
- **Test:** `tests/cases/database/connection_leak_passes_gate.py`, `tests/cases/database/growing_pool_passes_gate.py`, `only_connections_that_grow_without_a_bound_are_a_leak`
