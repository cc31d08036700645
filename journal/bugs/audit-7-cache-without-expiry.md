# A cache that never expires matches (AUDIT-7)

- **Found by:** an independent tester (a model).
- **How it showed:** Staff raised prices by SQL. A candidate that caches them for ever matched in 30 of 30 checkouts.
- **Cause:** A deviation that a restart clears, and that the concurrent replay did not show, is taken for a cache that
  the lane itself has outdated.
- **Fix:** None. The change log does not tell another writer's update from the service's own, which would have refreshed
  a correct cache.
- **Test:** the expected failure `tests/cases/core/cache_without_expiry_is_match.py`
