# A short run failed the gate's coverage after production's schema changed (PATCH-7)

- **Found by:** an independent tester (a model).
- **How it showed:** After a new partition, 277 of 600 requests of production's own version were `state`. A process test of a
  lost slot failed too.
- **Cause:** A part of the fix of AUDIT-6 let no sampled match stand between the change log's end and the next generation.
- **Fix:** That part is undone, so it is open again as AUDIT-6.
- **Test:** `tests/cases/database/new_partition_fails_own_version.py`
