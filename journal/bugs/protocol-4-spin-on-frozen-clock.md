# Python's `multiprocessing` spun on a clock that stood at its deadline (PROTOCOL-4, PROTOCOL-18)

**Found by** a tester (a model), of the clients and connectors.

**Symptom.** Each task of a `ProcessPoolExecutor` cost a second, and the 11th timed out. Dramatiq's main process made 12 requests take 250 s.

**Cause.** `multiprocessing.connection.wait` polls until the clock is strictly past its deadline. A wait ended exactly at it, and a timeout of zero never passed. Only a forced step, after 1 s of real time, ended the loop.

**Fix.** A wait ends on the first whole millisecond after its deadline. The tracer also counts `poll` calls with a timeout of zero, and makes the 65th in a row at one call site and instant wait for 1 ms.

**Rejected.** Forcing a step sooner. A busy host would then move the clock of any request, on one side only.

**Tests.** `protocols/process_pool_times_out_on_frozen_clock.py`, `protocols/dramatiq_worker_slows_run.py`, `a_loop_that_polls_until_the_clock_has_passed_its_deadline_ends`.

**Cost.** One tracer stop for each `poll` with a timeout of zero. A replayed call is answered 1 ms sooner, so that it still never takes longer than in production.
