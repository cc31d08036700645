# A candidate that refuses a clock that goes back got confirmed mismatches (PROTOCOL-7)

**Found by** a tester (a model), of the clients and connectors.

**Symptom.** With Snowflake IDs and overlapping requests, 25 of 40 correct requests were mismatches with status 500.

**Cause.** A pair executes overlapping requests in turn, each at its own time. New processes failed too, since they started at the capture's time and ran for a window before it.

**Fix.** After a 5xx status that production did not have, one spare pair executes the request three times: at the latest time that it has seen, at the request's time, and at its latest time again. If only
the second fails, the clock is the cause and not the processes' memory. Each further execution of that request then uses processes that start before its time.

[TIMERS-5 and TIMERS-6](timers-5-clock-reset-check.md) made this check stricter.

**Rejected.** Clearing any difference that new processes lack, which would hide the regressions that need memory. Never setting the clock back, which moves it ahead by the sum of all latencies.

**Remaining.** A clock that goes back is not suspected of any other difference than a 5xx status.

**Tests.** `protocols/snowflake_id_fails_correct_candidate.py`.

**Cost.** One execution for each of a route's first server errors, and then ever more rarely. An affected request costs three executions and a restart.
