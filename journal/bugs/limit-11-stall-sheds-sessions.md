# A wait for a stalled change log shed the sessions behind it (LIMIT-11)

**Found by** a model that audited the tests. A script had been changed to send no request during that wait.

**Symptom.** With the snapshot node down for longer than `max_lag` on an idle cluster, two of a session's three writes were dropped as `shadow_lag`.

**Cause.** A request waits up to `max_lag` for the change log, and a session that trails by three quarters of `max_lag` is shed. The wait alone exceeded that.

**Fix.** The wait does not count as lag. A request that was due before its end is excused all of it, and a later one what the run has not worked off, as for the lag at a run's start.
Shortening the wait instead would give more requests a verdict without their state.

**Not fixed.** Verdicts still stop for up to `max_lag`. That is the price of a verdict on production's state.

**Test.** `failover/stall_sheds_queued_request.py`, `a_wait_for_the_change_log_is_no_lag_until_the_run_has_worked_it_off`.

**Cost.** After a stall, an overloaded run can trail by that much more before it sheds.
