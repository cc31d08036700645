# Production's own version failed the gate with delayed BullMQ jobs (PROTOCOL-11)

**Found by** a tester (a model), of the clients and connectors.

**Symptom.** With `delay: 2000`, 5 to 9 of 20 verdicts were inconclusive, and both sides had emails outside any request.

**Cause.** Inferred from the fix. The worker waits in `BZPOPMIN` until the job is due, with a timer of its own 1 s later. No step stopped at the first, a jump fired both, and the job stayed in the shared keys.

**Fix.** Those of [PROTOCOL-14](protocol-14-jump-expires-timeout.md) and [PROTOCOL-2](protocol-2-blocking-timeouts.md), which were not tried apart on this case.

**Tests.** `protocols/bullmq_delayed_job_fails_own_version.py`.

**Second fix.** One job in 20 was `not_reproduced` in one run, because the IDs of a stream entry differed by 1 ms. Valkey adds real time to a cached reading of the clock, and the tolerance of [CLIENT-12](client-12-stream-id.md) began only with the session's next request.
The IDs of an added entry are now equal within 2 ms (`the_ids_of_a_stream_entry_may_differ_by_the_error_of_the_servers_clocks`). The failure of the script did not recur before or after that.
