# A correct candidate with a new cache failed the gate (REVIEW-13)

- **Found by:** an independent tester (a model).
- **How it showed:** Reads that overlapped sales were `not_reproduced`.
- **Cause:** The fix of VERDICT-4. A lane changes rows without the service, which outdates the cache, and an ordinary
  race made the sides differ in the concurrent replay too.
- **Fix:** A response that differs only before a restart is `nondeterministic` if the concurrent replay showed that
  field for the candidate alone, and otherwise a match. The concurrency test counts it.
- **Rejected:** Requiring only that the concurrent replay showed the same field. The gate still failed in 2 of 3 runs.
- **Cost:** A value that leaks into responses fails the gate only from 24 requests, or through the route's coverage.
- **Test:** `tests/cases/concurrency/added_cache_fails_gate_under_concurrency.py`
