# A session got verdicts without its purged writes (PURGE-1)

- **Found by:** a comparison of P4 with its wording at aca739b5.
- **How it showed:** The candidate stored a wrong fee. Retention purged that request and its verdict while the worker was down, and the session's 3 reads of the fee matched.
- **Cause:** The fix of L3 let every such session continue. It noticed a lost difference only in a retained verdict, so it missed a session without one, and all writes
  that are no differences: those to Redis, to `empty_tables`, and all without a change log. A rotated cookie and a move to the next generation did not check for purged requests.
- **Fix:** Such a session is dropped as `overlay_lost`, as at aca739b5. It continues only if its last verdict shows that it has no difference, the change log covers every store
  through that request, and no side has a migration (`Engine::covers_purged_requests`).
- **First attempt:** It used the oldest retained verdict, which retention can purge before the lookup. `failover_drops_purged_session.py` failed once with that, but it also fails on an
  overloaded machine, where its retention of 20 s overtakes the sandboxes' start.
- **Cost:** A session whose first request follows the purged range within `idle_timeout` cannot be told from one with purged requests, so after a failover it is dropped too.
- **Tests:** `tests/cases/failover/purged_session_gets_verdict.py`, `tests/cases/failover/failover_drops_purged_session.py`
