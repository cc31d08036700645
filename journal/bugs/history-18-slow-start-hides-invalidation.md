# A correct Redis cache was a mismatch if the service started slowly (HISTORY-18)

- **Found by:** a tester (a model), whose part was the core.
- **How it showed:** With a start of 12 s, reads after the run's first changes had the candidate's stale cache, and were mismatches.
- **Cause:** Those changes publish their keys only after their route's first request has started its spare pairs. A read waited for 10 s, and then went on without them.
- **Fix:** It waits as for rows, and is `state` after [that timeout](bound-2-timed-out-wait-gives-verdict.md).
- **Test:** `tests/cases/faults/slow_start_hides_redis_invalidation.py`. It depends on timing: one of the developer's runs without the fix passed.
- **Cost:** Such a read waits longer. Verdicts are committed in order, so that delays none.
