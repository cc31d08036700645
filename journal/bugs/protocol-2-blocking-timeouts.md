# A blocking command outlasted its client's timeout (PROTOCOL-2)

**Found by** a tester (a model), of the clients and connectors.

**Symptom.** A worker with `BRPOP jobs 5` and a socket timeout of 10 s crashed, and unrelated requests were mismatches.

**Cause.** Redis keeps that deadline on the wall clock, which each execution sets back, and the client's is on the monotonic clock. Redis's own timers are real, so no step stopped at the deadline either.

**Fix.** `MONITOR` shows each blocking command's timeout. It is now a timer of the window on the monotonic clock. If the wall clock is behind when that is due, the worker sends `CLIENT UNBLOCK`.

**Rejected.** Unblocking every client whenever the clock goes back. A client that blocks without a timeout expects no empty reply, and each request would start with a worker's commands.

**Tests.** `protocols/redis_blocking_pop_outlasts_socket_timeout.py`, and the unit tests of `blocked_clients.rs`.

**Cost.** One step for each timeout of a blocked client.
