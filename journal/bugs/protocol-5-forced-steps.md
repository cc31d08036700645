# A request that computed for 11 s timed out (PROTOCOL-5)

**Found by** a tester (a model), of the clients and connectors.

**Symptom.** Both sides timed out after 14 s, with a `request_timeout` of 5 minutes.

**Cause.** Each busy second forced a step of the clock, twice as long as the last, and those counted against the timeout.

**Fix.** Until the response, a forced step is at most the second that has really passed. Its length starts again whenever the sandbox is idle.

**Tests.** `protocols/busy_request_times_out_early.py`.

**Cost.** A handler that spins on the clock for more than a second takes about that long in real time.
