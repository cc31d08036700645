# A short run fails the gate's coverage after production's schema changes (PATCH-7)

- **Found by:** an independent tester (a model).
- **How it showed:** After a new partition, 277 of 600 requests of production's own version were `state`.
- **Cause:** Since the fix of AUDIT-6, no sampled match stands without its lane until the next generation.
- **Fix:** None. It needs a follower that continues across a new partition. The fix of AUDIT-6 stays, because a false match
  is worse.
- **Test:** the expected failure `tests/cases/reviews/new_partition_fails_own_version.py`
