# After a failover, a lane lacked the session's own write (RECORD-10)

- **Found by:** an independent tester (a model).
- **How it showed:** The worker was killed between a write and its read, or the run was replaced. 10 of 10 correct reads
  were mismatches.
- **Cause:** The requests that rebuild a session got no patches.
- **Fix:** In ae52d3d. A rebuilding request that may need patches is executed in a lane.
  [CORE-6](core-6-patch-of-newer-row.md) is what that left.
- **Test:** `tests/cases/failover/patches_lost_at_failover.py`
