# A correct Redis cache was blamed for an invalidation in another engine (REDIS-1, HISTORY-14)

- **Found by:** not recorded for REDIS-1. HISTORY-14 is from a tester (a model), who checked the promises under faults.
- **How it showed:** A session read its own outdated cache entry, and was a mismatch, if the request that deleted it ran in another partition or on another generation.
- **Cause:** Each engine has its own copy of Redis.
- **Fix:** Each commit has the keys that the candidate alone has invalidated. A request that differs because of such a key looks it up, and is executed without it. [The options](../own-version.md#a-cache-that-another-engine-has-invalidated-redis-1).
- **What remains:** An invalidation by another session's request that was not copied is unknown. A key that the candidate maintains under a template which the control writes in the same request is not listed.
- **Test:** `stores/redis_invalidation_in_other_partition.py`, `faults/generation_splits_redis_invalidation.py`, and for the similar regressions `stores/omitted_invalidation_in_other_partition_matches.py`
- **Cost:** A new attachment, with up to 37 bytes for each such write. A request with a regression beside a cache hit takes one more execution. If it needs the hit, it waits for the other partitions' commits.
