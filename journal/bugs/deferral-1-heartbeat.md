# A deferred heartbeat made gunicorn kill its workers (DEFERRAL-1)

**Found by** `make bench-replay` and the short accuracy test, before any release had it.

**Symptom.** On `delivery`, a candidate's refused connection matched in one of four requests. Job observations took 1.2 s each, and the services' logs had 157 lines of `WORKER TIMEOUT` after a minute.

**Cause.** In a long window, idle pollers fired at doubling intervals. After a pause of 40 s, gunicorn's supervisor could run before its workers had renewed their heartbeats, whose limit is 30 s. It replaced them.
A new worker of the candidate makes the same refused connection as the regression, which then counted as a job's. The restarts also marked the pollers as never idle.

**Fix.** No poller is deferred for more than one `call_window`. An observation has 47 steps for each side.

**Test.** `a_long_window_has_a_bounded_number_of_steps` requires a wake-up in each call window. It required fewer than 20 steps in an hour before, which is this bug.
