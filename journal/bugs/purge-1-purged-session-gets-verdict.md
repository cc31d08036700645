# A session got verdicts without its purged writes (PURGE-1)

- **Found by:** a comparison of P4 with its wording at aca739b5.
- **How it showed:** The candidate stored a wrong fee. Retention purged that request and its verdict while the worker was down, and the session's 3 reads of the fee matched.
- **Cause:** The fix of L3 let every such session continue. It noticed a lost difference only in a retained verdict, so it missed a session without one, and all writes
  that are no differences: those to Redis, to `empty_tables`, and all without a change log. A rotated cookie and a move to the next generation did not check for purged requests.
- **Fix:** Such a session is dropped as `overlay_lost`, as at aca739b5. It continues only if its last verdict shows that it has no difference, the change log covers every store
  through that request, and no side has a migration (`Engine::covers_purged_requests`).
- **Wrong first attempt:** The oldest retained verdict is equally good evidence, but with a retention of 20 s all 5 later requests of `failover_drops_purged_session.py` lost their verdicts. That it was purged before the lookup is inferred.
- **Cost:** A session whose first request follows the purged range within `idle_timeout` cannot be told from one with purged requests, so after a failover it is dropped too.
- **Tests:** `tests/cases/failover/purged_session_gets_verdict.py`, `tests/cases/failover/failover_drops_purged_session.py`
