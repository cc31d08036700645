# A job that disconnects hid a missing `ROLLBACK` (RECHECK-9)

- **Found by:** a tester (a model), whose part was the fixes of evidence, states, restoration and the follower.
- **How it showed:** A pool closed a request's open transaction after 10 s. The gate passed, because a job also ended its transactions by disconnecting.
- **Cause:** Any further abandoned transaction within 24 windows excused the first.
- **Fix:** The extension counts an abandoned transaction under the statement that made its first write. Only another one with that statement excuses it.
- **What remains:** A private database reports no statements, so any abandoned transaction still excuses one there.
- **Test:** `tests/cases/engine/disconnecting_job_hides_missing_rollback.py`
- **Cost:** None for a request without an open transaction.
