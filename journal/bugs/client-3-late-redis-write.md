# A late Redis write was visible to the requests that preceded it (CLIENT-3)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** A candidate that saved a cart 2 s after its response matched 24 of 24, although every read would be empty.
- **Cause:** A version had only the state at the end of its call window, dated at the response.
- **Fix:** A version keeps up to 8 earlier states with their delays. A request that has read such a key is executed again without the pending writes
  ([design](../late-redis-writes.md)). **Still open:** a request that also writes the key sees the late write.
- **Test:** `tests/cases/stores/late_redis_write_is_visible_early.py`, and `correct_late_redis_writes_match.py` for the opposite error.
- **Cost:** One more execution if only the candidate has a pending write, and up to two if the control differs from production and has a late write.
