# A hang of only some routes passed the gate (CHECK-5, AUDIT-4)

- **Found by:** two independent testers (models).
- **How it showed:** With its connection pool exhausted, the candidate timed out in 80 of 80 requests. All matched,
  because another route still answered.
- **Cause:** The service was not restarted, and all timeouts in flight together were one case of the sign test.
- **Fix:** Each timeout is a case, unless the worker, a store or an interceptor has stalled meanwhile.
- **Test:** `tests/cases/failover/partial_hang_passes_gate.py`
