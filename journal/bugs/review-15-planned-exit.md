# A planned exit failed the gate for production's own version (REVIEW-15)

- **Found by:** an independent tester (a model).
- **How it showed:** The service exited with 0 after 8 to 39 requests. All requests matched, and the gate failed on an
  uncompared exit.
- **Cause:** The fix of VERDICT-9 made every exit an effect.
- **Fix:** An exit with status 0 is none.
- **Test:** `tests/cases/failover/planned_exit_fails_own_version.py`
