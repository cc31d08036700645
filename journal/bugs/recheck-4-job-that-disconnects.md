# A job that ends its transaction by disconnecting failed its own gate (RECHECK-4)

- **Found by:** a tester (a model), whose part was the fixes of evidence, states, restoration and the follower.
- **How it showed:** A route without a database was reported as leaving a transaction open.
- **Cause:** The fix of TIMERS-2 counted every write that was open at the response and ended in a disconnect. The sides' jobs are
  not in phase.
- **Fix:** The candidate gets up to 24 further windows. If it abandons another write without a request, the first was a job's.
  [RECHECK-9](recheck-9-job-hides-missing-rollback.md) narrowed that to a write with the same statement.
- **Test:** `tests/cases/engine/job_that_closes_connection_fails_gate.py`
