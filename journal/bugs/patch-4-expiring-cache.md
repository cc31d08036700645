# A cache with a short expiry fails the gate (PATCH-4)

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate cached prices for 4 s. 1 or 2 of 10 checkouts, each 6 s after a change by SQL, were
  `not_reproduced`.
- **Cause:** A lane executes requests closer together than production did, and the monotonic clock stays real. Since the fix
  of AUDIT-7, a restart does not clear an outdated value in a call.
- **Fix:** The serving pair's monotonic clock [follows the captures](../capture-clock.md), long pauses included, so the cache
  expires as it would in production. An outdated price within those 4 s remains a difference.
- **Test:** `tests/cases/replay/expiring_cache_fails_gate.py`
