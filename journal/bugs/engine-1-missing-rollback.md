# A missing `ROLLBACK` passed the gate (ENGINE-1)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** A candidate left a declined order's transaction open, so the next request on that connection would
  commit it. Every request matched.
- **Cause:** The branch refused the continued transaction, and the worker executed the next request again without counting
  that.
- **Fix:** After each execution, `check_open_write` looks for a transaction with writes or row locks that only the candidate
  has open. It gets `request_timeout` of virtual time to end, since a job may be in progress on one side. If it stays open,
  that is an uncompared effect which names the route, and the request is `unverified_rows`. Counting the refusals instead
  would have blamed the next request, and also open transactions that have only a snapshot.
- **Test:** `tests/cases/engine/missing_rollback_matches.py`
- **Cost:** One load from shared memory for each execution. A leaked transaction costs six exact windows.
